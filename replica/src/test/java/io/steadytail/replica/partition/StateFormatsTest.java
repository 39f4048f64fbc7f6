package io.steadytail.replica.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.core.Version;
import io.steadytail.engine.Position;
import io.steadytail.engine.format.ChangeCodec;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.peer.AcceptedLoss;
import io.steadytail.replica.peer.Consumers;
import io.steadytail.replica.peer.Cursor;
import io.steadytail.replica.peer.Eras;
import io.steadytail.replica.peer.Escrow;
import io.steadytail.replica.peer.Fence;
import io.steadytail.replica.peer.FenceCount;
import io.steadytail.replica.peer.Incarnation;
import io.steadytail.replica.peer.KeyFilter;
import io.steadytail.replica.peer.Stranded;
import io.steadytail.replica.peer.Tenure;
import io.steadytail.replica.peer.Watermarks;
import io.steadytail.replica.proto.FieldsProto;
import io.steadytail.replica.proto.StateProto.SavedState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.Test;

final class StateFormatsTest {
  private static final Placement PLACEMENT =
      Placement.stable(7, List.of(1, 2, 3)).copying(3, 4).swapped();

  @Test
  void statesOfTheLastReleaseKeepEveryFieldThroughConversionAndSaving() throws IOException {
    check("sealed", DiskTrust.GOOD, new QuorumMode.Sealed());
    check("escrowed", DiskTrust.GOOD, new QuorumMode.Escrowed(new Escrow(6, -66, true, false)));
    check("set-aside", DiskTrust.SET_ASIDE, new QuorumMode.Excluding());
    check("copied", DiskTrust.COPIED, new QuorumMode.Excluding());
  }

  @Test
  void aFieldFromALaterReleaseIsSkippedButALaterFormatIsRefused() throws IOException {
    byte[] saved = PartitionState.decode(released("sealed")).encode();
    byte[] longer = Arrays.copyOf(saved, saved.length + 3);
    // Field 100, with the number 1.
    System.arraycopy(new byte[] {(byte) 0xa0, 0x06, 1}, 0, longer, saved.length, 3);
    assertThat(PartitionState.decode(longer).encode()).isEqualTo(saved);

    saved[0]++;
    assertThatThrownBy(() -> PartitionState.decode(saved))
        .hasMessage("partition state format 6 is from a newer release");
  }

  /** A larger one would stop the node, and only when a member is out after an accepted loss. */
  @Test
  void theLargestStateFitsInTheLog() throws IOException {
    PartitionState state = PartitionState.decode(released("escrowed"));
    long large = 1L << 55;
    Position far = new Position(-1, large);
    state.inherit(new Eras(1 << 29, 1 << 29, 0, 1 << 29, large, large, large));
    AcceptedLoss loss = AcceptedLoss.NONE;
    for (int i = 1; i < 99; i++) {
      loss = loss.next(large, List.of(new Position(-i, large)));
    }
    loss = loss.next(large, Collections.nCopies(99, far)).namedAt(large, true);
    state.inherit(new Watermarks(large, large, loss));
    for (int i = 10; i < 99; i++) {
      var hold = new Consumers.Hold("x".repeat(22) + i, 1 << 29, 1 << 29, large, large);
      state.inherit(Watermarks.of(new Consumers(List.of(hold), large)));
    }
    PLACEMENT
        .holders()
        .forEach(node -> state.record(node, new Incarnation(-1, -1, new FenceCount(large, -1))));
    state.purges().keepMark(new PurgeMark(large, large, 1 << 29));
    state.purges().markCleanWhileBehind(1 << 29);
    BitSet full = new BitSet();
    full.set(0, KeyFilter.BYTES * Byte.SIZE);
    state.keep(new Stranded(List.of(), new Version(large, -1, 0), new KeyFilter(full)));
    SavedState.Builder saved = StateFormats.read(state.encode()).toBuilder();
    var position = FieldsProto.Position.newBuilder().setOpening(-1).setSequence(large);
    var cursor = FieldsProto.Cursor.newBuilder().setPosition(position).setFenceRank(large);
    for (int peer : PLACEMENT.members()) {
      saved.addCursors(SavedState.PeerCursor.newBuilder().setPeer(peer).setCursor(cursor));
    }

    assertThat(StateFormats.write(saved.build())).hasSizeLessThan(ChangeCodec.MAX_STATE_BYTES);
  }

  private static void check(String name, DiskTrust trust, QuorumMode mode) throws IOException {
    PartitionState converted = PartitionState.decode(released(name));
    for (PartitionState state : List.of(converted, PartitionState.decode(converted.encode()))) {
      assertThat(state.trust()).isEqualTo(trust);
      assertThat(state.mode()).isEqualTo(mode);
      assertThat(state.tenure()).isEqualTo(new Tenure(PLACEMENT, 5, true));
      assertThat(state.fence()).isEqualTo(new Fence(11, 2, 3));
      assertThat(state.reserved()).isEqualTo(11);
      assertThat(state.eras()).isEqualTo(new Eras(23, 22, 21, 900, 800, 700));
      assertThat(state.watermarks())
          .isEqualTo(
              new Watermarks(5000, 4000, new AcceptedLoss(77, List.of(new Position(-9, 10)))));
      assertThat(state.incarnations().byNode())
          .isEqualTo(Map.of(2, new Incarnation(31, -32, new FenceCount(33, 34))));
      assertThat(state.caughtUpRank()).isEqualTo(41);
      assertThat(state.cursors()).isEqualTo(Map.of(2, new Cursor(new Position(51, 52), 53)));
      Stranded stranded = state.stranded();
      assertThat(stranded.writes())
          .singleElement()
          .satisfies(
              write -> {
                assertThat(write.key()).containsExactly('k');
                assertThat(write.version()).isEqualTo(new Version(61, -62, 0));
              });
      assertThat(stranded.rest()).isEqualTo(new Version(63, 64, 0));
      assertThat(stranded.restKeys()).isEqualTo(new KeyFilter(BitSet.valueOf(new long[] {5})));
    }
  }

  private static byte[] released(String name) throws IOException {
    Properties states = new Properties();
    try (var in =
        Files.newInputStream(Path.of("src/test/resources/states-of-format-4.properties"))) {
      states.load(in);
    }
    return Base64.getDecoder().decode(states.getProperty(name));
  }
}
