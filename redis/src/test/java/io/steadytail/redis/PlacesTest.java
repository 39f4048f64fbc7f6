package io.steadytail.redis;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.net.Rights;
import io.steadytail.transport.Authenticator;
import io.steadytail.transport.Credentials;
import io.steadytail.transport.Listener;
import io.steadytail.transport.Visitor;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A port with users that takes 32 connections, 28 of them from clients. */
@Timeout(120)
class PlacesTest implements Authenticator {
  private static final String FULL = "-ERR max number of clients reached";

  private final Set<String> passwords = ConcurrentHashMap.newKeySet();
  private final TestServer server = new TestServer(this).withMap();
  private final Listener port =
      Listener.open(
          new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
          null,
          this,
          Map.of(),
          List.of(new Listener.Front(server.loop, server.front::install)),
          32,
          server.loop::fail);
  private final List<Caller> callers = new ArrayList<>();

  PlacesTest() throws IOException {
    passwords.addAll(List.of("first", "second"));
  }

  @AfterEach
  void close() throws Exception {
    for (Caller caller : callers) {
      caller.socket.close();
    }
    port.close();
    server.close();
  }

  @Test
  void connectionsThatNeverSignInGiveWayToThoseThatDo() throws IOException {
    Caller early = new Caller();
    assertThat(early.ask("AUTH first")).isEqualTo("+OK");
    for (int i = 0; i < 100; i++) {
      assertThat(new Caller().ask(i % 2 == 0 ? "PING" : "AUTH guess"))
          .containsAnyOf("NOAUTH", "WRONGPASS");
    }
    signIn(27);
    assertThat(early.ask("PING")).isEqualTo("+PONG");
    assertThat(callers.get(1).in.readLine()).isNull();
  }

  @Test
  void aClientBeyondTheLimitIsToldSoAndRunsNothing() throws IOException {
    signIn(28);
    Caller late = new Caller();
    assertThat(late.ask("AUTH second\r\nSET fare 12")).isEqualTo(FULL);
    assertThat(late.in.readLine()).isNull();
    assertThat(callers.getFirst().ask("AUTH second")).isEqualTo("+OK");
    assertThat(callers.getFirst().ask("EXISTS fare")).isEqualTo(":0");
  }

  @Test
  void idleConnectionsOfARetiredPasswordLoseTheirPlaces() throws Exception {
    signIn(28);
    passwords.remove("first");
    awaitPlace();
  }

  @Test
  void aConnectionThatSignsOutLosesItsPlace() throws Exception {
    signIn(28);
    assertThat(callers.getFirst().ask("RESET")).isEqualTo("+RESET");
    awaitPlace();
  }

  private void signIn(int count) throws IOException {
    for (int i = 0; i < count; i++) {
      assertThat(new Caller().ask("AUTH first")).isEqualTo("+OK");
    }
  }

  private void awaitPlace() throws Exception {
    String reply = FULL;
    while (FULL.equals(reply)) {
      Thread.sleep(100);
      reply = new Caller().ask("AUTH second");
    }
    assertThat(reply).isEqualTo("+OK");
  }

  @Override
  public Rights anonymous() {
    return null;
  }

  @Override
  public CompletableFuture<Optional<Rights>> authenticate(Credentials shown, Visitor visitor) {
    return CompletableFuture.completedFuture(
        Optional.of(Rights.WRITE).filter(_ -> passwords.contains(shown.password())));
  }

  @Override
  public BooleanSupplier standing(Credentials shown, Rights rights) {
    return () -> passwords.contains(shown.password());
  }

  private final class Caller {
    final Socket socket = new Socket(InetAddress.getLoopbackAddress(), port.port());
    final BufferedReader in =
        new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));

    Caller() throws IOException {
      socket.setSoTimeout(30_000);
      callers.add(this);
    }

    String ask(String command) throws IOException {
      socket.getOutputStream().write((command + "\r\n").getBytes(US_ASCII));
      return in.readLine();
    }
  }
}
