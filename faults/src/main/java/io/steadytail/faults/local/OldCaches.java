package io.steadytail.faults.local;

import io.steadytail.faults.history.Note;
import io.steadytail.faults.load.Bursts;
import java.io.IOException;
import java.util.List;

/** A node saves its cache as it stops, and the keys in it are overwritten or deleted meanwhile. */
record OldCaches(Outages outages, Bursts bursts) {
  void run() throws IOException, InterruptedException {
    Operator operator = outages.operator();
    Server node = outages.anyNode();
    outages.recorder().note(Note.Kind.FAULT, "OLD_CACHE " + node);
    bursts.sweepSmallKeys(true);
    readThrough(node);
    operator.stop(List.of(node), false);
    Folders.copy(node.folder(), node.file("stopped"));
    bursts.sweepSmallKeys(true);
    startAndRead(node);

    // The disk goes back to that stop, with the cache that was saved then.
    bursts.sweepSmallKeys(true);
    operator.stop(List.of(node), outages.random().nextBoolean());
    Folders.replace(node.folder(), node.file("stopped"));
    startAndRead(node);
  }

  private void startAndRead(Server node) throws IOException, InterruptedException {
    outages.cluster().start(node);
    outages.pause(6_000);
    bursts.sweepSmallKeys(false);
    outages.operator().awaitHealed();
    readThrough(node);
  }

  /** With each other node frozen in turn, so that this one is asked for values. */
  private void readThrough(Server node) throws IOException, InterruptedException {
    for (Server other : outages.cluster().members()) {
      if (other != node) {
        other.signal("STOP");
        bursts.sweepSmallKeys(false);
        other.signal("CONT");
        outages.operator().awaitHealed();
      }
    }
  }
}
