package io.steadytail.protocol.map;

import io.steadytail.protocol.net.Endpoint;

/**
 * A node, as the map knows it.
 *
 * @param id above zero, and never given to another node; a node that loses its disk keeps it
 * @param shards how many loops share its partitions, fixed when it joins
 */
public record Member(
    int id,
    String name,
    String zone,
    String host,
    int port,
    int shards,
    Status status,
    MemberTraits traits) {
  /** Stands for no node. */
  public static final int NONE = 0;

  private static final int MAX_TEXT_LENGTH = 255;

  public Member {
    if (shards < 1 || shards > 0xffff || port < 0 || port > 0xffff) {
      throw new IllegalArgumentException(
          "a node can't have port " + port + " and " + shards + " shards");
    }
    if (Math.max(name.length(), Math.max(zone.length(), host.length())) > MAX_TEXT_LENGTH) {
      throw new IllegalArgumentException(
          "a name, zone or host has at most " + MAX_TEXT_LENGTH + " characters");
    }
  }

  /** A new member. To change one, use the methods that keep its traits. */
  public Member(
      int id, String name, String zone, String host, int port, int shards, Status status) {
    this(id, name, zone, host, port, shards, status, MemberTraits.NONE);
  }

  /** Whether a node should hold data. */
  public enum Status {
    ACTIVE,
    /** It still votes while its partitions move away. */
    LEAVING,
    /** Gone for good. Replicas neither wait for it nor listen to it. */
    REMOVED
  }

  /** Keeps the place of a holder that the map has forgotten, until that node says who it is. */
  public static Member standIn(int id) {
    return new Member(id, "unknown-" + id, "", "", 0, 1, Status.LEAVING);
  }

  public boolean isStandIn() {
    return equals(standIn(id));
  }

  public int shardOf(int partition) {
    return partition % shards;
  }

  public Endpoint endpointOf(int partition) {
    return new Endpoint(host, port, shardOf(partition), name);
  }

  public Endpoint control() {
    return new Endpoint(host, port, Endpoint.CONTROL, name);
  }

  public String address() {
    return host + ":" + port;
  }

  /** Whether both have the same address and zone. */
  public boolean isPlacedLike(Member other) {
    return address().equals(other.address()) && zone.equals(other.zone);
  }

  /** This member at the other's address and zone. */
  public Member placedLike(Member other) {
    return new Member(id, name, other.zone, other.host, other.port, shards, status, traits)
        .withNewZone(hasNewZone() || !zone.equals(other.zone));
  }

  /** Whether it has changed its zone, and most nodes may have yet to save that. */
  public boolean hasNewZone() {
    return traits.fields().getNewZone();
  }

  public Member withNewZone(boolean isNew) {
    return withTraits(new MemberTraits(traits.fields().toBuilder().setNewZone(isNew).build()));
  }

  /** Whether it is about to be removed, so that no replica takes a fence on its word (R13). */
  public boolean isBarred() {
    return traits.fields().getBarred();
  }

  public Member withBar(boolean isBarred) {
    return withTraits(new MemberTraits(traits.fields().toBuilder().setBarred(isBarred).build()));
  }

  public Member withId(int newId) {
    return new Member(newId, name, zone, host, port, shards, status, traits);
  }

  public Member withStatus(Status newStatus) {
    return new Member(id, name, zone, host, port, shards, newStatus, traits);
  }

  /** The {@link DiskNumber} of its latest disk. */
  public long disk() {
    return traits.fields().getDisk();
  }

  public Member withDisk(long number) {
    return withTraits(new MemberTraits(traits.fields().toBuilder().setDisk(number).build()));
  }

  public Member withTraits(MemberTraits newTraits) {
    return new Member(id, name, zone, host, port, shards, status, newTraits);
  }
}
