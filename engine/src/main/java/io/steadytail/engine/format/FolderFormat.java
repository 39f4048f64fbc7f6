package io.steadytail.engine.format;

import io.steadytail.engine.io.Device;
import java.util.Iterator;
import java.util.function.IntConsumer;

/** Reads which format a store was last opened in, and changes nothing. */
public final class FolderFormat {
  private FolderFormat() {}

  /** A folder that is empty, or whose labels can't be read, will be opened in the present one. */
  public static void read(Device device, IntConsumer done) {
    IntConsumer decide = highest -> done.accept(highest == 0 ? Label.FORMAT : highest);
    device.disk.list(
        device.then(
            names ->
                highest(device, names.stream().filter(ManifestFiles::isCopy).iterator(), 0, decide),
            _ -> decide.accept(0)));
  }

  private static void highest(Device device, Iterator<String> names, int soFar, IntConsumer done) {
    if (!names.hasNext()) {
      done.accept(soFar);
      return;
    }
    IntConsumer next = format -> highest(device, names, Math.max(soFar, format), done);
    device.open(
        names.next(),
        file ->
            Label.read(
                device,
                file,
                label -> {
                  device.close(file);
                  next.accept(label == null ? 0 : label.format());
                }),
        _ -> next.accept(0));
  }
}
