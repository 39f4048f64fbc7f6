package io.steadytail.redis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.steadytail.core.Loop;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Interpreter;
import io.steadytail.protocol.map.LocalMap;
import io.steadytail.protocol.net.Rights;
import io.steadytail.redis.command.Instance;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimWorld;
import io.steadytail.transport.Authenticator;
import io.steadytail.transport.SimSocket;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** A port in front of {@link MemoryOperations}, in simulated time. Scripts return their key. */
final class SimPort {
  final SimWorld world;
  final SimLoop loop;
  final MemoryOperations store;
  final Admission admission;
  final RedisFront front;

  /** How long each operation and each script takes. */
  LongSupplier delayNanos = () -> 100_000;

  SimPort(long seed, int timesSmaller) {
    world = new SimWorld(seed);
    loop = world.newLoop();
    store = new MemoryOperations(new Delaying());
    store.scripts = this::interpret;
    store.asksForCallers = true;
    admission = new Admission(loop, () -> {}, timesSmaller);
    front =
        new RedisFront(
            loop,
            store,
            new LocalMap(),
            Authenticator.OPEN,
            () -> Rights.NODE,
            () -> 1,
            new Instance(this::interpret).join(loop, () -> null),
            admission,
            loop);
  }

  Client connect() {
    var client = new Client(new SimSocket(loop));
    front.install(client.socket);
    return client;
  }

  private void interpret(Interpreter.Job job, Loop on, Consumer<Commands.Applied> then) {
    on.schedule(delayNanos.getAsLong(), () -> then.accept(job.apply(SimPort::returnTheKey)));
  }

  private static Answer returnTheKey(Command.Script script, Content found, long nowMillis) {
    int bytes = Math.max(0, found.valueBytes());
    byte[] reply = ("$" + bytes + "\r\n" + "v".repeat(bytes) + "\r\n").getBytes(ISO_8859_1);
    return reply.length > script.replyBytes()
        ? new Answer(Answer.Status.TOO_LARGE, found, found, nowMillis)
        : new Answer(Answer.Status.SKIPPED, found, found, nowMillis, reply);
  }

  /** Counts the replies that it is owed. */
  static final class Client {
    final SimSocket socket;
    int owed;
    final Set<String> errors = new TreeSet<>();

    private final ByteBuf unparsed = Unpooled.buffer();

    /** The parts that the current reply still lacks. */
    private int parts;

    private int bytesToSkip;

    private Client(SimSocket socket) {
      this.socket = socket;
    }

    void send(String... words) {
      owed++;
      socket.send(TestServer.Client.framed(words).getBytes(ISO_8859_1));
    }

    /** Returns whether anything had come. */
    boolean read(int mostBytes) {
      int before = unparsed.writerIndex();
      socket.receive(unparsed, mostBytes);
      boolean any = unparsed.writerIndex() > before;
      while (bytesToSkip > 0 ? skipBulk() : parseLine()) {
        owed -= parts == 0 && bytesToSkip == 0 ? 1 : 0;
      }
      unparsed.discardReadBytes();
      return any;
    }

    private boolean skipBulk() {
      int bytes = Math.min(bytesToSkip, unparsed.readableBytes());
      unparsed.skipBytes(bytes);
      bytesToSkip -= bytes;
      return bytesToSkip == 0;
    }

    private boolean parseLine() {
      int length = unparsed.bytesBefore((byte) '\n');
      if (length < 0) {
        return false;
      }
      String line = unparsed.readString(length + 1, ISO_8859_1).strip();
      parts = Math.max(0, parts - 1);
      switch (line.charAt(0)) {
        case '*' -> parts += Math.max(0, Integer.parseInt(line.substring(1)));
        case '$' -> bytesToSkip = line.equals("$-1") ? 0 : Integer.parseInt(line.substring(1)) + 2;
        case '-' -> errors.add(line);
        default -> {}
      }
      return true;
    }
  }

  /** The store's loop, whose timers take {@link #delayNanos}. */
  private final class Delaying implements Loop {
    @Override
    public long nowNanos() {
      return loop.nowNanos();
    }

    @Override
    public long wallMillis() {
      return loop.wallMillis();
    }

    @Override
    public RandomGenerator random() {
      return loop.random();
    }

    @Override
    public void execute(Runnable task) {
      loop.execute(task);
    }

    @Override
    public Timer schedule(long ignoredNanos, Runnable task) {
      return loop.schedule(delayNanos.getAsLong(), task);
    }
  }
}
