package io.steadytail.replica.peer;

/** An entry that a second has accepted under a ballot, and that may therefore be decided (S3). */
public record Intent(Ballot ballot, ChainEntry entry) {}
