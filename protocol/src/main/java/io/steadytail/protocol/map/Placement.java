package io.steadytail.protocol.map;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.stream.Stream;

/**
 * Who holds one partition. Every step of a move adds one to the epoch.
 *
 * <p>A move (R6) goes from {@code STABLE} through {@code COPYING} and {@code SWAPPED} to {@code
 * STABLE} again, with the newcomer in the leaver's place, or without it if the move is aborted.
 *
 * @param members three node ids; during a move, the old set
 */
public record Placement(int epoch, List<Integer> members, Phase phase, int leaver, int newcomer) {
  /** The most that {@link #write} takes. */
  public static final int MAX_BYTES = 25;

  /** The phases by their numbers, which are on disks and in fingerprints, and so never change. */
  private static final List<Phase> NUMBERED = List.of(Phase.STABLE, Phase.COPYING, Phase.SWAPPED);

  /** How far a move has come. */
  public enum Phase {
    STABLE,
    /** The newcomer copies in bulk, and has no role. */
    COPYING,
    /** Only the two members that stay vote, while the newcomer fences and pulls the rest. */
    SWAPPED
  }

  public static Placement stable(int epoch, List<Integer> members) {
    return new Placement(epoch, members, Phase.STABLE, Member.NONE, Member.NONE);
  }

  public Placement copying(int leaving, int coming) {
    return new Placement(epoch + 1, members, Phase.COPYING, leaving, coming);
  }

  public Placement swapped() {
    return new Placement(epoch + 1, members, Phase.SWAPPED, leaver, newcomer);
  }

  public Placement promoted() {
    return stable(epoch + 1, members.stream().map(id -> id == leaver ? newcomer : id).toList());
  }

  public Placement aborted() {
    return stable(epoch + 1, members);
  }

  public List<Integer> voters() {
    return phase == Phase.SWAPPED ? members.stream().filter(id -> id != leaver).toList() : members;
  }

  /** The index of the voter that gets a slot's value reads while all is well, and so caches it. */
  public static int firstToRead(int slot, int voters) {
    return slot % voters;
  }

  /** The members, and the newcomer if there is one. */
  public List<Integer> holders() {
    return phase == Phase.STABLE
        ? members
        : Stream.concat(members.stream(), Stream.of(newcomer)).toList();
  }

  /** Tells apart placements that forked maps gave one epoch. It is the same in every process. */
  public long fingerprint() {
    long hash = mix(mix(mix(epoch, NUMBERED.indexOf(phase)), leaver), newcomer);
    for (int member : members) {
      hash = mix(hash, member);
    }
    return hash;
  }

  static long mix(long hash, long part) {
    long mixed = (hash * 0xbf58476d1ce4e5b9L + part) * 0x9e3779b97f4a7c15L;
    return mixed ^ (mixed >>> 29);
  }

  public void write(ByteBuf out) {
    out.writeInt(epoch);
    members.forEach(out::writeInt);
    out.writeByte(NUMBERED.indexOf(phase));
    if (phase != Phase.STABLE) {
      out.writeInt(leaver).writeInt(newcomer);
    }
  }

  public static Placement read(ByteBuf in) {
    int epoch = in.readInt();
    List<Integer> members = List.of(in.readInt(), in.readInt(), in.readInt());
    Phase phase = NUMBERED.get(in.readUnsignedByte());
    return phase == Phase.STABLE
        ? stable(epoch, members)
        : new Placement(epoch, members, phase, in.readInt(), in.readInt());
  }
}
