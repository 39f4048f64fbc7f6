package io.steadytail.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.net.Rights;
import io.steadytail.transport.ShardedNode.Caller;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class SignInTest implements Authenticator {
  private final Map<String, Rights> passwords = new ConcurrentHashMap<>(Map.of("1", Rights.WRITE));
  private final BlockingQueue<String> signIns = new LinkedBlockingQueue<>();
  private volatile String clientHas = "1";

  @TempDir Path dir;

  @Test
  void linksOutliveTheirPasswordIfTheClientHasTheNextOne() throws Exception {
    try (var node = start()) {
      // The second link to a shard is a stream, and the first goes through the trunk.
      List<Caller> callers = List.of(node.call(0).await("up"), node.call(0).await("up"));
      signIns.clear();

      for (String next : List.of("2", "3")) {
        String old = clientHas;
        passwords.put(next, Rights.WRITE);
        clientHas = next;
        passwords.remove(old);
        for (Caller caller : callers) {
          assertThat(signIns.take()).isEqualTo(next);
          caller.echo(new byte[1]);
        }
      }

      assertThat(node.linksDown).hasValue(0);
      passwords.clear();
      for (Caller caller : callers) {
        assertThat(caller.events.take()).isEqualTo("down");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "a reader's", "never checked", "unreadable"})
  void noOtherAnswerKeepsALink(String answer) throws Exception {
    try (var node = start()) {
      Caller caller = node.call(0).await("up");
      passwords.put("a reader's", Rights.READ);
      clientHas = answer;
      passwords.remove("1");

      assertThat(caller.events.take()).isEqualTo("down");
    }
  }

  private ShardedNode start() throws Exception {
    Tls tls = SelfSigned.node(dir);
    var access = Access.asking(Tls.trusting(dir.resolve("node.pem")), this::credentials);
    var node = new ShardedNode(1, tls, this, access);
    node.serve(0);
    return node;
  }

  private Credentials credentials() {
    if (clientHas.equals("unreadable")) {
      throw new IllegalStateException("the store of secrets is down");
    }
    return new Credentials("matcher", clientHas);
  }

  @Override
  public Rights anonymous() {
    return null;
  }

  @Override
  public CompletableFuture<Optional<Rights>> authenticate(
      Credentials credentials, Visitor visitor) {
    return credentials.password().equals("never checked")
        ? new CompletableFuture<>()
        : CompletableFuture.completedFuture(
            Optional.ofNullable(passwords.get(credentials.password())));
  }

  @Override
  public BooleanSupplier standing(Credentials credentials, Rights rights) {
    signIns.add(credentials.password());
    return () -> {
      Rights now = passwords.get(credentials.password());
      return now != null && now.include(rights);
    };
  }
}
