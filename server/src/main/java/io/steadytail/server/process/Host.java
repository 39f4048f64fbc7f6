package io.steadytail.server.process;

import java.nio.file.Path;
import java.time.Duration;

/**
 * What the check for copied files takes from the machine.
 *
 * @param memory a folder that outlives a process but not a reboot, for {@link MemoryMark}s
 * @param beatLag how long after its last {@link Beat} a node that loses power may still have
 *     written. A longer lag makes a sound folder count as a copy, which loses nothing
 */
record Host(Path memory, Duration beatLag) {
  static final Host THIS = new Host(Path.of("/dev/shm"), Duration.ofSeconds(5));
}
