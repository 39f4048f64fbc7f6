package io.steadytail.sim.cluster;

import io.steadytail.cluster.join.Identity;
import io.steadytail.cluster.join.SpareMap;
import io.steadytail.cluster.wire.Json;
import io.steadytail.cluster.wire.SavedFile;
import io.steadytail.testkit.SimDisk;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimWorld;
import java.nio.ByteBuffer;
import java.time.Duration;

/** Makes a shard's spare map as old as a copy of a control folder, and leaves its data alone. */
public final class OldSpareMap {
  private OldSpareMap() {}

  public static void put(SimDisk.Snapshot controlFolder, SimDisk shard) {
    byte[] file = controlFolder.files().getOrDefault("node", new byte[0]);
    Identity old = SavedFile.decode(ByteBuffer.wrap(file), "node", Identity.class);
    if (old != null) {
      SimWorld world = new SimWorld(0);
      SimLoop loop = world.newLoop();
      SimDisk scratch = new SimDisk(0);
      new SavedFile<>(loop, scratch.mount(loop), SpareMap.FILE, byte[].class)
          .save(Json.write(old.map()));
      world.runFor(Duration.ofSeconds(1));
      scratch.snapshot().files().forEach(shard::replace);
    }
  }
}
