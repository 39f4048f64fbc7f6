package io.steadytail.core.disk;

import java.util.List;

/**
 * One folder. Calls never block, and callbacks run later on the loop that owns it.
 *
 * <p>Operations in flight together may finish, and reach the device, in any order.
 */
public interface Disk {
  /** Offsets, lengths and buffer addresses of reads and writes are multiples of this. */
  int alignmentBytes();

  /** Completes with the files' names, sorted. */
  void list(Completion<List<String>> done);

  /** Opens a file, creating it if need be. */
  void open(String name, Completion<DiskFile> done);

  /** Replaces {@code to} atomically. */
  void rename(String from, String to, Completion<Boolean> done);

  /** Completes with whether the file existed. */
  void delete(String name, Completion<Boolean> done);

  /** Makes the creations, renames and deletions that have finished durable. */
  void syncFolder(Completion<Boolean> done);

  void freeBytes(Completion<Long> done);
}
