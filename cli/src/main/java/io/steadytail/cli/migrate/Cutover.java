package io.steadytail.cli.migrate;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.cli.CommandFailure;
import io.steadytail.cli.data.Patience;
import io.steadytail.client.Expiry;
import io.steadytail.client.SteadytailClient;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Stream;
import redis.clients.jedis.HostAndPort;
import tools.jackson.databind.json.JsonMapper;

/**
 * Asks the running follower to end, through two keys of the cluster. A follower that refuses goes
 * on, so a failed attempt costs no new copy.
 */
final class Cutover {
  /** For how long the side that is being left must take no write. */
  static final Duration QUIET = Duration.ofMillis(500);

  private static final byte[] REQUEST = (Claim.NAME + ":request").getBytes(UTF_8);
  private static final byte[] ANSWER = (Claim.NAME + ":answer").getBytes(UTF_8);
  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final Duration PAUSE = Duration.ofMillis(25);
  private static final String DONE =
      "Cut over: both sides are equal, and the follower has stopped.";

  /** What the operator accepts in this cutover, though the follower was not started so. */
  record Request(String id, boolean omissions, boolean evictions, List<String> stopped) {
    List<HostAndPort> stoppedServers() {
      return stopped.stream().map(HostAndPort::from).toList();
    }
  }

  private final Patience patience;
  private final Claim claim;
  private String served = "";

  Cutover(SteadytailClient client, Claim claim) {
    patience = new Patience(client);
    this.claim = claim;
  }

  /** Returns only if applications may now write to the other side. */
  void request(boolean omissions, boolean evictions, List<String> stopped) {
    if (!claim.isUnderWay()) {
      throw new CommandFailure("no such migration is under way; give the URL that --follow got");
    }
    String id = UUID.randomUUID().toString();
    var request = new Request(id, omissions, evictions, stopped);
    put(REQUEST, JsonMapper.shared().writeValueAsString(request));
    long startNanos = System.nanoTime();
    String answer = "";
    while (!answer.startsWith(id) && System.nanoTime() - startNanos < PATIENCE.toNanos()) {
      LockSupport.parkNanos(PAUSE.toNanos());
      answer = get(ANSWER);
    }
    Stream.of(REQUEST, ANSWER)
        .forEach(key -> patience.insist(() -> 0, client -> client.delete(key)));
    if (!answer.startsWith(id)) {
      throw new CommandFailure(
          "not cut over: no follower answered in " + PATIENCE.toSeconds() + " s");
    } else if (!answer.equals(id)) {
      throw new CommandFailure("not cut over: " + answer.substring(id.length()));
    }
    System.out.println(DONE);
  }

  /**
   * Answers requests for a while, and returns whether the migration has ended.
   *
   * @param attempt gives the reasons against ending. If there are none, it has stopped all writing
   */
  boolean serveFor(Duration time, Function<Request, List<String>> attempt) {
    long startNanos = System.nanoTime();
    while (!serve(attempt)) {
      if (System.nanoTime() - startNanos >= time.toNanos()) {
        return false;
      }
      LockSupport.parkNanos(PAUSE.toNanos());
    }
    return true;
  }

  boolean isRequested() {
    return isNew(get(REQUEST));
  }

  /** As {@link #serveFor}, without waiting for a request. */
  boolean serve(Function<Request, List<String>> attempt) {
    String text = get(REQUEST);
    if (!isNew(text)) {
      return false;
    }
    claim.check();
    Request request = JsonMapper.shared().readValue(text, Request.class);
    List<String> problems = attempt.apply(request);
    if (problems.isEmpty()) {
      claim.release();
      System.out.println(DONE);
    }
    served = text;
    put(ANSWER, request.id + Problems.describe(problems));
    return problems.isEmpty();
  }

  private boolean isNew(String request) {
    return !request.isEmpty() && !request.equals(served);
  }

  private String get(byte[] key) {
    return patience
        .insist(() -> 0, client -> Optional.ofNullable(client.get(key)))
        .map(value -> new String(value, UTF_8))
        .orElse("");
  }

  private void put(byte[] key, String text) {
    var _ =
        patience.insist(
            () -> 0,
            client -> {
              client.put(key, text.getBytes(UTF_8), Expiry.after(PATIENCE));
              return true;
            });
  }
}
