package io.steadytail.faults.local;

import io.steadytail.faults.history.Note;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** Wall clocks that are wrong in turn, through libfaketime. */
record WrongClocks(Outages outages) {
  private static final List<String> ERRORS = List.of("+4", "-4", "+1d", "+1d", "-1d", "+9d");

  /** Longer than libfaketime remembers a setting, so that two are never wrong at once. */
  private static final int SETTLING_MILLIS = 3_000;

  static List<String> withOwnClock(Server node, List<String> command) throws IOException {
    if (!Files.exists(node.file("clock"))) {
      set(node, "+0");
    }
    return Stream.concat(
            Stream.of(
                "env",
                "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1",
                "FAKETIME_TIMESTAMP_FILE=" + node.file("clock").toAbsolutePath(),
                "FAKETIME_CACHE_DURATION=1",
                "FAKETIME_DONT_FAKE_MONOTONIC=1",
                "FAKETIME_FORCE_MONOTONIC_FIX=0",
                "NO_FAKE_STAT=1"),
            command.stream())
        .toList();
  }

  /** The first may die while it is wrong, so that its peers' last reading of it is wrong too. */
  void run() throws IOException, InterruptedException {
    List<Server> nodes = outages.shuffled();
    String error = ERRORS.get(outages.random().nextInt(ERRORS.size()));
    List<Server> killed = nodes.subList(0, outages.random().nextInt(3) > 0 ? 1 : 0);
    outages
        .recorder()
        .note(
            Note.Kind.FAULT,
            "CLOCKS " + error + " on " + nodes.subList(0, 2) + ", killing " + killed);
    set(nodes.getFirst(), error);
    Thread.sleep(2 * SETTLING_MILLIS);
    outages.operator().stop(killed, true);
    set(nodes.getFirst(), "+0");
    Thread.sleep(SETTLING_MILLIS);
    set(nodes.get(1), error);
    Thread.sleep(2 * SETTLING_MILLIS);
    outages.operator().start(killed);
    outages.pause(8_000);
    set(nodes.get(1), "+0");
    Thread.sleep(SETTLING_MILLIS);
  }

  static void set(Server node, String offset) throws IOException {
    Files.move(
        Files.writeString(node.file("next-clock"), offset + "\n"),
        node.file("clock"),
        StandardCopyOption.ATOMIC_MOVE);
  }
}
