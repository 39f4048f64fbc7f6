package io.steadytail.faults.local;

import io.steadytail.faults.history.Note;
import io.steadytail.faults.load.Bursts;
import io.steadytail.testkit.process.Shell;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** What a network may do to datagrams, while it leaves TCP alone. */
record Datagrams(Outages outages, Bursts bursts) {
  private static final int CLIENTS = 48;

  /** A queue so slow that what enters it comes out seconds later. */
  private static final String DELAY_LINE =
      """
      tc qdisc add dev lo root handle 1: htb r2q 1 &&
      tc class add dev lo parent 1: classid 1:2 htb rate 512kbit &&
      tc qdisc add dev lo parent 1:2 pfifo limit 400
      """;

  /** They are lost, doubled and delayed all at once, while nodes freeze and one is killed. */
  void mangle() throws IOException, InterruptedException {
    int loss = List.of(1, 5, 20, 50).get(outages.random().nextInt(4));
    outages.recorder().note(Note.Kind.FAULT, "MANGLE with " + loss + "% lost");
    Shell.call("sh", "-c", DELAY_LINE);
    Firewall.treatDatagrams(
        List.of(
            Firewall.chance(30) + " counter dup to 127.0.0.1 device lo",
            Firewall.chance(loss) + " counter drop",
            Firewall.chance(2) + " counter meta priority set 1:2"));
    Thread swarm = Thread.ofPlatform().start(() -> bursts.swarm(CLIENTS, Duration.ofSeconds(15)));
    outages.stutter(outages.shuffled());
    outages.kill();
    swarm.join();
    end();
    Shell.call("tc", "qdisc", "del", "dev", "lo", "root");
  }

  /** All are lost, or those of one direction, or the large ones. Requests must stop failing. */
  void block() throws IOException, InterruptedException {
    List<String> kinds =
        List.of("", "ct direction original", "ct direction reply", "meta length > 600");
    String which = kinds.get(outages.random().nextInt(kinds.size()));
    outages.recorder().note(Note.Kind.FAULT, "BLOCK datagrams " + which);
    Firewall.treatDatagrams(List.of(which + " counter drop"));
    bursts.swarm(CLIENTS, Duration.ofSeconds(8));
    outages.operator().awaitQuiet("datagrams were blocked");
    end();
  }

  private void end() throws IOException, InterruptedException {
    long hit = Firewall.packetsHit("datagrams");
    outages
        .recorder()
        .note(hit > 0 ? Note.Kind.INFO : Note.Kind.BROKEN, hit + " datagrams were hit");
    Firewall.treatDatagrams(List.of());
  }
}
