import static java.nio.charset.StandardCharsets.ISO_8859_1;

import module java.base;
import io.steadytail.client.ClientSettings;
import io.steadytail.client.PubSubClient;

/**
 * The load of bench/pubsub/run. Messages and reads leave on a schedule, and are timed from when
 * they were due. Channels are uneven. Each message has its number within its channel.
 */
class Messages {
  static final int KEYS = 1000;
  static final long SECOND = 1_000_000_000;

  int port;
  int readRate;

  /** A phase's latencies, and what went wrong. */
  static final class Tally {
    final List<long[]> parts = new CopyOnWriteArrayList<>();
    final AtomicLong wrong = new AtomicLong();

    String summary() {
      long[] all = parts.stream().flatMapToLong(LongStream::of).sorted().toArray();
      IntFunction<Double> at = thousandth -> all[(int) (all.length * (long) thousandth / 1000)] / 1e6;
      return all.length == 0
          ? "none"
          : "%.2f/%.2f/%.1f".formatted(at.apply(500), at.apply(990), at.apply(999));
    }
  }

  /** Enough of RESP2. A list gives its last item. */
  static final class Redis implements AutoCloseable {
    final Socket socket;
    final InputStream in;
    final OutputStream out;

    Redis(int port) throws IOException {
      socket = new Socket("127.0.0.1", port);
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(5000);
      in = new BufferedInputStream(socket.getInputStream(), 1 << 16);
      out = new BufferedOutputStream(socket.getOutputStream(), 1 << 16);
    }

    void write(String command, String name, byte[] value) throws IOException {
      var text = new StringBuilder(value == null ? "*2" : "*3");
      for (String word : List.of(command, name)) {
        text.append("\r\n$").append(word.length()).append("\r\n").append(word);
      }
      out.write(bytes(text + (value == null ? "" : "\r\n$" + value.length + "\r\n")));
      out.write(value == null ? new byte[0] : value);
      out.write(bytes("\r\n"));
    }

    byte[] read() throws IOException {
      var line = new StringBuilder();
      for (int next = in.read(); next != '\n'; next = in.read()) {
        if (next < 0) {
          throw new EOFException();
        }
        line.append((char) next);
      }
      char type = line.charAt(0);
      if (type != '$' && type != '*') {
        return bytes(line.toString().strip());
      }
      int size = Integer.parseInt(line, 1, line.length() - 1, 10);
      byte[] last = type == '$' ? in.readNBytes(size) : null;
      in.skipNBytes(type == '$' ? 2 : 0);
      for (int i = 0; type == '*' && i < size; i++) {
        last = read();
      }
      return last;
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }
  }

  interface Step {
    void run(int number, long dueNanos) throws Exception;
  }

  void main(String[] words) throws Exception {
    port = Integer.parseInt(words[0]);
    readRate = Integer.parseInt(words[1]);
    try (var redis = new Redis(port)) {
      for (int key = 0; key < KEYS; key++) {
        do {
          redis.write("SET", "key:" + key, valueOf(key));
          redis.out.flush();
        } while (redis.read()[0] != '+');
      }
    }
    IO.println("phase, then ms at p50/p99/p99.9");
    for (String phase : List.of(words).subList(2, words.length)) {
      int[] n = Stream.of(phase.split(":")).skip(1).mapToInt(Integer::parseInt).toArray();
      IO.println(phase + " " + play(phase.split(":")[0], n[0], n[1], n[2], n[3], n[4]));
    }
  }

  String play(String way, int rate, int size, int channels, int subscribers, int seconds)
      throws Exception {
    int total = rate * seconds;
    String prefix = "c" + System.nanoTime() % 100_000 + ":";
    int to = way.equals("gateway") ? port + 9 : way.equals("valkey") ? port + 8 : port;
    var messages = new Tally();
    var reads = new Tally();
    var settings = ClientSettings.of("127.0.0.1:" + port);
    Deque<AutoCloseable> open = new ArrayDeque<>();
    try (var sender = PubSubClient.connect(settings);
        var hearer = PubSubClient.connect(settings);
        var publisher = new Redis(to);
        var reader = new Redis(port + 1);
        var threads = Executors.newCachedThreadPool()) {
      List<String> names = IntStream.range(0, channels).mapToObj(i -> prefix + i).toList();
      for (int i = 0; i < subscribers; i++) {
        Callable<byte[]> next;
        if (way.equals("java")) {
          var own = hearer.subscribe(names.stream().map(Messages::bytes).toArray(byte[][]::new));
          next = () -> own.poll(Duration.ofSeconds(5)).payload();
        } else {
          var own = new Redis(way.equals("node") ? port + 1 + i % 2 : to);
          open.add(own);
          for (String name : names) {
            own.write("SUBSCRIBE", name, null);
            own.out.flush();
            own.read();
          }
          next = own::read;
        }
        threads.execute(() -> hear(next, total, size, channels, messages));
      }
      long start = System.nanoTime() + SECOND / 10;
      startReads(threads, reader, start, seconds, reads);
      if (!way.equals("java")) {
        threads.submit(
            () -> {
              for (int i = 0; i < total; i++) {
                messages.wrong.addAndGet(Arrays.equals(publisher.read(), bytes(":" + subscribers)) ? 0 : 1);
              }
              return null;
            });
      }
      int[] numbers = new int[channels];
      var random = new SplittableRandom();
      Step publish =
          (_, due) -> {
            int channel = (int) (channels * Math.pow(random.nextDouble(), 3));
            byte[] payload = ByteBuffer.allocate(size).putLong(due).putInt(channel).putInt(numbers[channel]++).array();
            if (way.equals("java")) {
              sender
                  .publishAsync(bytes(names.get(channel)), payload)
                  .whenComplete((count, _) -> messages.wrong.addAndGet(count != null && count == subscribers ? 0 : 1));
            } else {
              publisher.write("PUBLISH", names.get(channel), payload);
            }
          };
      pace(start, rate, total, publish, publisher);
    }
    for (AutoCloseable each : open) {
      each.close();
    }
    long heard = messages.parts.stream().mapToLong(part -> part.length).sum();
    return "msg %s get %s lost %d wrong %d"
        .formatted(messages.summary(), reads.summary(), (long) total * subscribers - heard, messages.wrong.get() + reads.wrong.get());
  }

  static void hear(Callable<byte[]> next, int total, int size, int channels, Tally tally) {
    var took = LongStream.builder();
    int[] expected = new int[channels];
    try {
      for (int i = 0; i < total; i++) {
        ByteBuffer message = ByteBuffer.wrap(next.call());
        took.add(System.nanoTime() - message.getLong());
        int channel = message.getInt();
        int number = message.getInt();
        tally.wrong.addAndGet(number >= expected[channel] && message.capacity() == size ? 0 : 1);
        expected[channel] = number + 1;
      }
    } catch (Exception silence) {
      // The rest count as lost.
    }
    tally.parts.add(took.build().toArray());
  }

  void startReads(ExecutorService threads, Redis redis, long start, int seconds, Tally tally) {
    int total = readRate * seconds;
    threads.submit(() -> pace(start, readRate, total, (i, _) -> redis.write("GET", "key:" + i % KEYS, null), redis));
    threads.submit(
        () -> {
          long[] took = new long[total];
          for (int i = 0; i < total; i++) {
            tally.wrong.addAndGet(Arrays.equals(redis.read(), valueOf(i % KEYS)) ? 0 : 1);
            took[i] = System.nanoTime() - (start + i * SECOND / readRate);
          }
          return tally.parts.add(took);
        });
  }

  static Void pace(long start, int rate, int total, Step step, Redis redis) throws Exception {
    for (int i = 0; i < total; i++) {
      long due = start + i * SECOND / rate;
      while (System.nanoTime() < due) {
        redis.out.flush();
        LockSupport.parkNanos(due - System.nanoTime());
      }
      step.run(i, due);
    }
    redis.out.flush();
    return null;
  }

  static byte[] valueOf(int key) {
    return bytes(("%08d".formatted(key)).repeat(128));
  }

  static byte[] bytes(String text) {
    return text.getBytes(ISO_8859_1);
  }
}
