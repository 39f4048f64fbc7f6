package io.steadytail.cli.rehearsal;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.steadytail.cli.secure.Authority;
import io.steadytail.protocol.net.Rights;
import io.steadytail.transport.Access;
import io.steadytail.transport.Authenticator;
import io.steadytail.transport.Credentials;
import io.steadytail.transport.Tls;
import io.steadytail.transport.Visitor;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.JedisClientConfig;

/**
 * A secure server rehearses with TLS too, but under an authority and a password of its own, which
 * open nothing else.
 */
record ScratchSecurity(
    @Nullable Tls tls, Authenticator authenticator, Access access, JedisClientConfig redis) {
  static ScratchSecurity of(Cast cast, Path folder) throws IOException, GeneralSecurityException {
    var redis = DefaultJedisClientConfig.builder().serverDefaultProtocol().timeoutMillis(1000);
    if (!cast.secure()) {
      return new ScratchSecurity(null, Authenticator.OPEN, Access.PLAIN, redis.build());
    }
    Authority.create(folder).issue("node", List.of(ScratchCluster.HOST), true);
    Path authority = folder.resolve("ca.pem");
    var user = new Credentials("rehearsal", UUID.randomUUID().toString());
    if (cast.redisTls()) {
      var trusting =
          SslContextBuilder.forClient()
              .sslProvider(SslProvider.JDK)
              .trustManager(Tls.certificatesIn(authority));
      redis
          .ssl(true)
          .sslSocketFactory(((JdkSslContext) trusting.build()).context().getSocketFactory());
    }
    return new ScratchSecurity(
        Tls.ofNode(
            authority, folder.resolve("node.pem"), folder.resolve("node.key"), ScratchCluster.HOST),
        new OnePassword(user.password()),
        new Access(Tls.trusting(authority), user),
        redis.user(user.user()).password(user.password()).build());
  }

  /** A slow hash would cost a second, and protect nothing: the password is random. */
  private record OnePassword(String password) implements Authenticator {
    @Override
    public @Nullable Rights anonymous() {
      return null;
    }

    @Override
    public CompletableFuture<Optional<Rights>> authenticate(Credentials shown, Visitor visitor) {
      boolean right =
          MessageDigest.isEqual(shown.password().getBytes(UTF_8), password.getBytes(UTF_8));
      return CompletableFuture.completedFuture(
          right ? Optional.of(Rights.WRITE) : Optional.empty());
    }
  }
}
