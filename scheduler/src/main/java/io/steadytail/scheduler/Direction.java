package io.steadytail.scheduler;

/** Reads and writes are watched apart, because caps count them apart. */
enum Direction {
  READ(Resource.READ_OPS, Resource.READ_BYTES, Wait.DISK_READ),
  WRITE(Resource.WRITE_OPS, Resource.WRITE_BYTES, Wait.DISK_WRITE);

  final Resource ops;
  final Resource bytes;
  final Wait wait;

  Direction(Resource ops, Resource bytes, Wait wait) {
    this.ops = ops;
    this.bytes = bytes;
    this.wait = wait;
  }

  Direction other() {
    return this == READ ? WRITE : READ;
  }
}
