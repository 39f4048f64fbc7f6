package io.steadytail.redis.pipeline;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.protocol.change.Answer;
import io.steadytail.redis.resp.Resp;

/**
 * The errors of commands that were sound, but could not be served.
 *
 * <p>Invariant: none begins with a word that cluster clients act on, such as {@code TRYAGAIN},
 * {@code MOVED} or {@code CLUSTERDOWN}. They would silently send the command again, behind later
 * ones of its key, and the server can't know which of those are already on their way.
 */
public final class Failures {
  public static final String STOPPING = "this server is stopping";
  public static final String STOOD_STILL = "this server stood still while the command waited";

  private static final String REFUSED = "REFUSED not applied: ";
  private static final String UNCERTAIN = "UNCERTAIN ";

  private Failures() {}

  public static String refused(String reason) {
    return REFUSED + reason;
  }

  public static Resp uncertain(String what, String reason) {
    return Resp.error(UNCERTAIN + what + ": " + reason);
  }

  public static Resp of(Failure failure, String why) {
    String reason = why.equals(Outcome.GONE) ? STOOD_STILL : why; // The WriteGuard said no.
    return switch (failure) {
      case REFUSED -> Resp.error(refused(reason));
      case UNCERTAIN -> uncertain("the write may or may not take effect", reason);
      case FORBIDDEN -> Resp.error("NOPERM " + reason);
    };
  }

  /**
   * django-redis answers an ordinary error by reading and writing, so a failure must not be one.
   * redis-py takes {@code LOADING} for a broken connection, and may send the command again. That
   * suits only a refusal. The one failure that both pass on is a reply of no known type.
   */
  static Resp forDjango(Resp reply) {
    if (!(reply instanceof Resp.Problem(String message))) {
      return reply;
    } else if (message.startsWith(UNCERTAIN)) {
      return new Resp.Encoded((message + "\r\n").getBytes(UTF_8));
    }
    return message.startsWith(REFUSED) ? Resp.error("LOADING " + message) : reply;
  }

  static boolean isRefusedOrUncertain(Resp reply) {
    return reply instanceof Resp.Problem(String message)
        && (message.startsWith(REFUSED) || message.startsWith(UNCERTAIN));
  }

  /** The error of a request that a script has voided, given any of its answers. */
  static Resp ofVoidingScript(Answer answer) {
    byte[] reason = answer.reply();
    if (answer.status() == Answer.Status.FAILED) {
      return Resp.error(
          reason == null
              ? "ERR " + Answer.FAILED
              : "EXECABORT Transaction discarded because of: " + new String(reason, ISO_8859_1));
    }
    return reason == null
        ? Resp.error(
            "ERR not applied: a transaction's scripts and writes together return at most 4 MiB")
        : of(Failure.REFUSED, new String(reason, UTF_8));
  }
}
