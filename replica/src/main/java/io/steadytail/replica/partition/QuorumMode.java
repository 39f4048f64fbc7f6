package io.steadytail.replica.partition;

import io.steadytail.replica.peer.Escrow;

/**
 * Which members take part in writes, as one replica has saved it (R4). The fence names the member
 * that is out.
 */
public sealed interface QuorumMode {
  /** Any two of the three make a quorum. */
  record Three() implements QuorumMode {}

  /** One is out, but this replica may lack writes that the other two acknowledged. */
  record Excluding() implements QuorumMode {}

  /** One is out after an orderly stop, and only a witness can give force to the seal. */
  record Escrowed(Escrow escrow) implements QuorumMode {}

  /** One is out, and this replica holds every acknowledged write. */
  record Sealed() implements QuorumMode {}
}
