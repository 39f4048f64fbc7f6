package io.steadytail.cluster.join;

import io.steadytail.cluster.wire.Json;
import io.steadytail.cluster.wire.SavedFile;
import io.steadytail.core.Loop;
import io.steadytail.core.disk.Completion;
import io.steadytail.core.disk.Disk;
import io.steadytail.protocol.map.ClusterMap;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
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

  private final Loop control;
  private final Loop shard;
  private final Disk disk;
  private final List<String> filesOfAStore;
  private final SavedFile<byte[]> file;
  private final boolean mayBeOld;
  private @Nullable ClusterMap newest;
  private @Nullable ClusterMap durable;

  /** Its methods are for the control loop. */
  public SpareMap(
      Loop control, Loop shard, Disk shardsDisk, List<String> filesOfAStore, boolean mayBeOld) {
    this.control = control;
    this.shard = shard;
    disk = shardsDisk;
    this.filesOfAStore = filesOfAStore;
    this.mayBeOld = mayBeOld;
    file = new SavedFile<>(shard, shardsDisk, FILE, byte[].class);
  }

  /** Hands over what the control folder says, less whatever this copy shows to be out of date. */
  void correct(Identity saved, Consumer<Identity> done) {

    Consumer<List<String>> load =
        names ->
            file.load(json -> control.execute(() -> done.accept(corrected(saved, json, names))));
    // Listed first, since loading creates the file.
    shard.execute(() -> list(load));
  }

  private Identity corrected(Identity saved, byte @Nullable [] json, List<String> names) {
    ClusterMap kept = json == null ? null : Json.read(json, ClusterMap.class);
    newest = kept;
    durable = kept;
    boolean predatesSpares =
        !saved.hasSpare() && !names.contains(FILE) && !Collections.disjoint(names, filesOfAStore);
    boolean lost = kept == null && !predatesSpares;
    Identity own = mayBeOld || lost ? saved.withoutNumber() : saved;
    return kept != null && own.mayAdopt(kept) ? own.withMap(kept) : own;
  }

  /** A folder that can't be listed vouches for nothing. */
  private void list(Consumer<List<String>> done) {
    disk.list(
        new Completion<>() {
          @Override
          public void succeeded(List<String> names) {
            done.accept(names);
          }

          @Override
          public void failed(IOException cause) {
            done.accept(List.of());
          }
        });
  }

  /** Starts to save the map, unless its members are those of the last. */
  public void keep(ClusterMap map, Runnable saved) {
    if (newest == null || !newest.members().equals(map.members())) {
      newest = map;
      // Encoded here, since reads wait for the shard's loop.
      byte[] json = Json.write(map);
      shard.execute(
          () -> {
            file.save(json);
            file.whenSaved(
                () ->
                    control.execute(
                        () -> {
                          durable = map;
                          saved.run();
                        }));
          });
    }
  }

  public boolean hasMembersOf(ClusterMap map) {
    return durable != null && durable.members().equals(map.members());
  }
}
