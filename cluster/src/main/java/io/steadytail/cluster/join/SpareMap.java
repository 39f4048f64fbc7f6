package io.steadytail.cluster.join;

import io.steadytail.cluster.wire.Json;
import io.steadytail.cluster.wire.SavedFile;
import io.steadytail.core.Loop;
import io.steadytail.core.disk.Disk;
import io.steadytail.protocol.map.ClusterMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A second copy of the map, kept with a shard's data and saved whenever the members change (R13).
 *
 * <p>A node with a disk number is trusted to remember who was given up. With this copy it still
 * does after its control folder was put back. If this copy is lost, or its folder is known to be a
 * copy, nothing vouches for the control folder, and the node needs a new number.
 */
public final class SpareMap {
  public static final String FILE = "members";

  private static final int FIRST_FORMAT_WITH_SPARE = 5;

  private final Loop control;
  private final Loop shard;
  private final Consumer<IntConsumer> storeFormat;
  private final SavedFile<byte[]> file;
  private final boolean mayBeOld;
  private @Nullable ClusterMap newest;
  private @Nullable ClusterMap durable;

  /**
   * Its methods are for the control loop.
   *
   * @param storeFormat reads the data format of the shard's store before it opens, on its loop
   */
  public SpareMap(
      Loop control,
      Loop shard,
      Disk shardsDisk,
      Consumer<IntConsumer> storeFormat,
      boolean mayBeOld) {
    this.control = control;
    this.shard = shard;
    this.storeFormat = storeFormat;
    this.mayBeOld = mayBeOld;
    file = SavedFile.withSmallReserve(shard, shardsDisk, FILE, byte[].class);
  }

  /** Whether the folder is known to be a copy. */
  public boolean mayBeOld() {
    return mayBeOld;
  }

  /** Hands over what the control folder says, less whatever this copy shows to be out of date. */
  void correct(Identity saved, Consumer<Identity> done) {

    BiConsumer<byte @Nullable [], Boolean> answer =
        (json, lost) -> control.execute(() -> done.accept(corrected(saved, json, lost)));
    shard.execute(
        () ->
            file.load(
                json -> {
                  if (json != null) {
                    if (file.hadOneCopy()) {
                      file.save(json); // The disk may be full by the time that the members change.
                    }
                    answer.accept(json, false);
                  } else {
                    // Only the store can say if there was one: the control folder may be older.
                    storeFormat.accept(
                        format -> answer.accept(null, format >= FIRST_FORMAT_WITH_SPARE));
                  }
                }));
  }

  private Identity corrected(Identity saved, byte @Nullable [] json, boolean lost) {
    ClusterMap kept = json == null ? null : Json.read(json, ClusterMap.class);
    newest = kept;
    durable = kept;
    Identity own = mayBeOld || lost ? saved.withoutNumber() : saved;
    return kept != null && own.mayAdopt(kept) ? own.withMap(kept) : own;
  }

  /** Starts to save the map, unless its members are those of the last. */
  public void keep(ClusterMap map) {
    if (newest == null || !newest.members().equals(map.members())) {
      newest = map;
      // Encoded here, since reads wait for the shard's loop.
      byte[] json = Json.write(map);
      shard.execute(
          () -> {
            file.save(json);
            file.whenSaved(() -> control.execute(() -> durable = map));
          });
    }
  }

  public boolean hasMembersOf(ClusterMap map) {
    return durable != null && durable.members().equals(map.members());
  }
}
