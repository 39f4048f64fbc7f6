import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.client.ClientSettings;
import io.steadytail.client.Expiry;
import io.steadytail.client.Op;
import io.steadytail.client.SteadytailClient;
import io.steadytail.client.SteadytailException;
import io.steadytail.client.UncertainException;
import module java.base;

/**
 * Times one kind of request after another, each from many callers, and checks the accounts. Run it
 * through {@code run}, which says what a phase is.
 */
final class Charges {
  private static final String SCRIPT =
      "redis.call('incrby',KEYS[1],-1) redis.call('incrby',KEYS[2],1)"
          + " redis.call('set',KEYS[3],ARGV[1]) return 1";
  private static final String NOTE = "n".repeat(100);

  private final SteadytailClient client;
  private final int port;
  private final List<ProcessHandle> nodes;
  private final String run = Long.toHexString(System.nanoTime());
  private final LongAdder charged = new LongAdder();
  private final LongAdder uncertain = new LongAdder();
  private final LongAdder failed = new LongAdder();
  private final LongAdder wrong = new LongAdder();
  private final Set<Integer> accounts = ConcurrentHashMap.newKeySet();

  private Charges(SteadytailClient client, int port, List<ProcessHandle> nodes) {
    this.client = client;
    this.port = port;
    this.nodes = nodes;
  }

  /** Takes the first node's port, the nodes' process ids with commas, and the phases. */
  static void main(String[] words) throws Exception {
    int port = Integer.parseInt(words[0]);
    List<ProcessHandle> nodes =
        Stream.of(words[1].split(",")).flatMap(id -> ProcessHandle.of(Long.parseLong(id)).stream()).toList();
    try (var client = SteadytailClient.connect(ClientSettings.of("127.0.0.1:" + port))) {
      var charges = new Charges(client, port, nodes);
      for (String phase : List.of(words).subList(2, words.length)) {
        try (var beside = Executors.newVirtualThreadPerTaskExecutor()) {
          Stream.of(phase.split("\\+")).forEach(load -> beside.submit(() -> charges.time(load)));
        }
      }
      System.exit(charges.audit() ? 0 : 1);
    }
  }

  private Void time(String load) throws Exception {
    String[] part = load.split(":");
    int tags = Integer.parseInt(part[2]);
    long cpu = nodesNanos();
    long failures = failed.sum();
    long start = System.nanoTime();
    long end = start + Duration.ofSeconds(Long.parseLong(part[3])).toNanos();
    List<Future<long[]>> callers = new ArrayList<>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = Integer.parseInt(part[1]); i > 0; i--) {
        int node = i % nodes.size();
        callers.add(threads.submit(() -> call(part[0], node, tags, end)));
      }
    }
    long[] nanos = callers.stream().map(Future::resultNow).flatMapToLong(LongStream::of).sorted().toArray();
    IO.println(
        "%s %.0f/s cpu %.0f us p50 %.2f p99 %.2f ms failed %d"
            .formatted(
                load,
                nanos.length * 1e9 / (System.nanoTime() - start),
                (nodesNanos() - cpu) / 1e3 / nanos.length,
                nanos[nanos.length / 2] / 1e6,
                nanos[(int) (nanos.length * 0.99)] / 1e6,
                failed.sum() - failures));
    return null;
  }

  private long[] call(String kind, int node, int tags, long end) throws IOException {
    LongStream.Builder nanos = LongStream.builder();
    try (Redis redis = kind.startsWith("r") ? new Redis(port + node) : null) {
      for (long began = System.nanoTime(); began < end; began = System.nanoTime()) {
        // The square makes some accounts much busier than others.
        int tag = (int) (tags * Math.pow(ThreadLocalRandom.current().nextDouble(), 2));
        try {
          once(kind, tag, redis);
        } catch (SteadytailException | UncheckedIOException failure) {
          failed.increment();
          boolean mayCount = failure instanceof UncertainException || redis != null;
          uncertain.add(mayCount ? 1 : 0);
        }
        nanos.add(System.nanoTime() - began);
      }
    }
    return nanos.build().toArray();
  }

  private void once(String kind, int tag, Redis redis) throws IOException {
    String from = key(tag, "from");
    String to = key(tag, "to");
    String note = key(tag, "note");
    switch (kind) {
      case "set" -> client.put(bytes(note), bytes(NOTE));
      case "incr" -> client.increment(bytes(key(tag, "count")), 1);
      case "get" -> client.get(bytes(from));
      case "mget" -> checkSum(client.getAll(List.of(bytes(from), bytes(to))));
      case "charge" -> {
        accounts.add(tag);
        long sum =
            client.run(
                Op.put(bytes(NOTE), Expiry.NEVER)
                    .at(bytes(note))
                    .then(Op.increment(-1).at(bytes(from)))
                    .with(Op.increment(1).at(bytes(to)), Long::sum));
        wrong.add(sum == 0 ? 0 : 1);
        charged.increment();
      }
      case "rset" -> redis.call(1, "SET %s %s".formatted(note, NOTE));
      case "rcharge" -> {
        accounts.add(tag);
        List<String> said =
            redis.call(
                8, "MULTI\r\nDECR %s\r\nINCR %s\r\nSET %s %s\r\nEXEC".formatted(from, to, note, NOTE));
        wrong.add(said.get(5).equals(":-" + said.get(6).substring(1)) ? 0 : 1);
        charged.increment();
      }
      case "rscript" -> {
        accounts.add(tag);
        redis.call(1, "EVAL \"%s\" 3 %s %s %s %s".formatted(SCRIPT, from, to, note, NOTE));
        charged.increment();
      }
      default -> throw new IllegalArgumentException("no such kind: " + kind);
    }
  }

  private long checkSum(List<byte[]> pair) {
    long[] held =
        pair.stream().mapToLong(each -> each == null ? 0 : Long.parseLong(new String(each, UTF_8))).toArray();
    wrong.add(held[0] + held[1] == 0 ? 0 : 1);
    return held[1];
  }

  private boolean audit() {
    long total;
    try (var threads = Executors.newFixedThreadPool(64, Thread.ofVirtual().factory())) {
      List<CompletableFuture<Long>> held =
          accounts.stream()
              .map(tag -> List.of(bytes(key(tag, "from")), bytes(key(tag, "to"))))
              .map(keys -> CompletableFuture.supplyAsync(() -> checkSum(client.getAll(keys)), threads))
              .toList();
      total = held.stream().mapToLong(CompletableFuture::join).sum();
    }
    IO.println("charged %s, uncertain %s, found %d, wrong %s".formatted(charged, uncertain, total, wrong));
    return wrong.sum() == 0 && total >= charged.sum() && total <= charged.sum() + uncertain.sum();
  }

  /** With their script workers. */
  private long nodesNanos() {
    return nodes.stream()
        .flatMap(node -> Stream.concat(Stream.of(node), node.children()))
        .flatMap(process -> process.info().totalCpuDuration().stream())
        .mapToLong(Duration::toNanos)
        .sum();
  }

  private String key(int tag, String name) {
    return "{" + run + tag + "}" + name;
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }

  private static final class Redis implements Closeable {
    private final Socket socket;
    private final BufferedReader replies;

    Redis(int port) throws IOException {
      socket = new Socket(InetAddress.getLoopbackAddress(), port);
      socket.setTcpNoDelay(true);
      replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    }

    /** An error is the last line of any reply here. */
    List<String> call(int lines, String commands) throws IOException {
      socket.getOutputStream().write(bytes(commands + "\r\n"));
      List<String> said = new ArrayList<>();
      while (said.size() < lines) {
        said.add(replies.readLine());
        if (said.getLast().startsWith("-")) {
          throw new UncheckedIOException(new IOException(said.getLast()));
        }
      }
      return said;
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }
  }
}
