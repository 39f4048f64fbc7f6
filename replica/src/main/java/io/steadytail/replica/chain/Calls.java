package io.steadytail.replica.chain;

import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.ChainMessage;
import io.steadytail.replica.peer.Peer;
import io.steadytail.replica.peer.PeerMessage;
import java.util.function.Consumer;

/** Sends a home's messages. None leaves while the partition's state is unsaved. */
final class Calls {
  private static final int RETRIES_A_CALL_LASTS = 10;

  private Calls() {}

  /** {@code done} runs later, once. Silence counts as an abstention. */
  static void call(
      Partition partition, int node, ChainMessage.Call message, Consumer<ChainMessage> done) {
    if (partition.isSaving()) {
      partition.whenSaved(() -> call(partition, node, message, done));
      return;
    }
    var shard = partition.shard;
    Peer peer = partition.isClosed() ? null : partition.peer(node);
    if (peer == null) {
      shard.loop().execute(() -> done.accept(new ChainMessage.Abstains()));
      return;
    }
    peer.call(
        id -> new PeerMessage.ToChain(shard.self(), partition.id, id, message),
        RETRIES_A_CALL_LASTS * shard.settings().retryInterval().toNanos(),
        answer ->
            done.accept(
                answer instanceof PeerMessage.FromChain from
                    ? from.message()
                    : new ChainMessage.Abstains()));
  }
}
