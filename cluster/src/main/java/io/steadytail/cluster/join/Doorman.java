package io.steadytail.cluster.join;

import io.steadytail.cluster.wire.Control.Charter;
import io.steadytail.cluster.wire.Control.Hello;
import io.steadytail.cluster.wire.Control.Refusal;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.DiskNumber;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Link;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A seed's side of admission. A node that the map already names needs no leader. */
public final class Doorman {
  private @Nullable Charter founding;

  public static String removedMessage(String name) {
    return name
        + " has been removed from the cluster and can't come back. Keep its folder until"
        + " 'steadytail status' is healthy: started at its old address, it offers its copies to"
        + " 'accept-loss'. To use this machine again, give it another folder and a new name.";
  }

  /**
   * Whether a folder that calls from elsewhere is one that the node has gone on without. It may be
   * a replaced machine that merely started again, so it never takes the address back (R10).
   */
  public static boolean isReplaced(Member caller, Member listed) {
    return caller.id() != Member.NONE
        && caller.disk() != DiskNumber.NONE
        && caller.disk() < listed.disk()
        && !caller.address().equals(listed.address());
  }

  private static String replacedMessage(Member listed) {
    return ("%s has gone on with a later disk, at %s. To go back to this folder, stop that process"
            + " for good, and delete 'control' in this folder")
        .formatted(listed.name(), listed.address());
  }

  /** A founder may hear from a seed before it hears from {@code init}, and must hear the same. */
  public void remember(Charter charter) {
    if (!charter.founders().isEmpty()) {
      founding = charter;
    }
  }

  /** Returns false if the map has to change first. Without a leader, a clash proves nothing. */
  public boolean answer(Link link, Hello hello, ClusterMap map, boolean led) {
    Member asker = hello.self();
    if (!hello.cluster().allows(map, asker)) {
      return true; // Its own search says why, and may yet find its cluster.
    }
    Member known = map.named(asker.name());
    if (known != null && map.isRemoved(known.id())) {
      link.send(new Refusal(removedMessage(known.name()), Refusal.Kind.REMOVED));
      return true;
    }
    if (known != null && known.isPlacedLike(asker)) {
      link.send(
          founding != null && founding.founders().contains(hello.token())
              ? founding
              : new Charter(map, new TreeSet<>(), List.of()));
      return true;
    }
    if (known != null && isReplaced(asker, known)) {
      link.send(new Refusal(replacedMessage(known), Refusal.Kind.REPLACED));
      return true;
    }
    for (Member other : map.present()) {
      boolean sameName = other.name().equals(asker.name());
      if (led && sameName != other.address().equals(asker.address())) {
        String clash = "the cluster already has " + other.name() + " at " + other.address();
        link.send(new Refusal(clash, Refusal.Kind.PASSING));
      }
    }
    return false;
  }
}
