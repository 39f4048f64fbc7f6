package io.steadytail.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.net.Rights;
import io.steadytail.transport.ShardedNode.Caller;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class SealedDatagramsTest implements Authenticator {
  private static final byte[] FARE = "the fare is twelve fifty".getBytes(US_ASCII);

  @TempDir Path dir;

  @Test
  void withTlsTheyAreSecretUnalterableUsedOnceAndCarryTheTrunksRights() throws Exception {
    Tls tls = SelfSigned.node(dir);
    var access = new Access(Tls.trusting(dir.resolve("node.pem")), new Credentials("u", "p"));
    try (var node = new ShardedNode(2, tls, this, access)) {
      node.serve(1);
      Caller caller = node.call(1).await("up");
      assertThat(caller.echoByDatagram(FARE).link().rights()).isEqualTo(Rights.READ);
      byte[] request = node.box.toNode.stream().filter(ShardedNode::isNoProbe).toList().getLast();
      byte[] reply = node.box.toClient.stream().filter(ShardedNode::isNoProbe).toList().getLast();
      assertThat(List.of(request, reply))
          .noneMatch(bytes -> new String(bytes, US_ASCII).contains("fare"));

      node.arrivals.clear();
      node.box.sendToNode(request);
      node.box.sendToNode(reply);
      for (int i = 0; i < request.length; i++) {
        byte[] altered = request.clone();
        altered[Flow.HEADER_BYTES - 2] = 1; // A number that is yet to be used.
        altered[i] ^= 2;
        node.box.sendToNode(altered);
        node.box.sendToNode(Arrays.copyOf(altered, i));
      }
      caller.echoByDatagram(new byte[1]);
      assertThat(node.arrivals).allMatch(arrival -> arrival.note().body().length == 1);
    }
  }

  @Test
  void eachLaneDirectionAndGenerationHasAKeyOfItsOwn() {
    byte[] secret = new byte[Sealer.SECRET_BYTES];
    byte[] plain = new byte[40];
    byte[] sealed = new byte[100];
    byte[] opened = new byte[100];
    var sealer = new Sealer();
    var sender = new Sealer.Keys(secret, 1, true);
    var receiver = new Sealer.Keys(secret, 1, true);
    long last = (1L << Sealer.KEY_LIFE_BITS) - 1;
    for (long sequence : new long[] {last, last + 1, last - 1}) {
      int length = sealer.seal(sender, sequence, plain, plain.length, sealed);
      for (var wrong :
          List.of(new Sealer.Keys(secret, 0, true), new Sealer.Keys(secret, 1, false))) {
        assertThat(sealer.open(wrong, sequence, sealed, length, opened)).isEqualTo(-1);
      }
      assertThat(sealer.open(receiver, sequence, sealed, length, opened)).isEqualTo(plain.length);
    }
  }

  @Test
  void aNumberIsAdmittedOnceAndOnlyWhileItIsRecent() {
    var window = new ReplayWindow();
    for (long sequence : new long[] {0, 5, 3, 68, 6, 1000}) {
      assertThat(window.isFresh(sequence)).isTrue();
      window.admit(sequence);
      assertThat(window.isFresh(sequence)).isFalse();
    }
    assertThat(window.isFresh(937)).isTrue();
    assertThat(List.of(936L, 68L, -1L, Long.MIN_VALUE)).noneMatch(window::isFresh);
  }

  @Override
  public Rights anonymous() {
    return null;
  }

  @Override
  public CompletableFuture<Optional<Rights>> authenticate(
      Credentials credentials, Visitor visitor) {
    return CompletableFuture.completedFuture(Optional.of(Rights.READ));
  }
}
