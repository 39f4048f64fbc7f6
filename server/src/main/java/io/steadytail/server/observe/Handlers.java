package io.steadytail.server.observe;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;

/**
 * Answers HTTP requests on a few virtual threads. Routes have threads of their own, and the one
 * with the most requests gives way, so neither slow nor abandoned scrapes keep a health check out.
 * One event loop owns it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes, and closing can't fail.
final class Handlers {
  private static final int THREADS_OF_A_ROUTE = 4;

  /** More than the real routes can take, since a client can make up any number. */
  private static final int MAX_THREADS = 64;

  private record Asked(Channel channel, HttpRequest request, String route) {
    /** It may still read, so it is answered, but after the others. */
    boolean hasHungUp() {
      return channel instanceof DuplexChannel two && two.isInputShutdown();
    }
  }

  private final int maxOpen;
  private final Function<HttpRequest, FullHttpResponse> answers;

  /** Oldest first, until their connections close. */
  private final List<Asked> open = new ArrayList<>();

  private final List<Asked> waiting = new ArrayList<>();

  /** The route of each thread. It counts until it ends, whatever becomes of its connection. */
  private final List<String> running = new ArrayList<>();

  Handlers(int maxOpen, Function<HttpRequest, FullHttpResponse> answers) {
    this.maxOpen = maxOpen;
    this.answers = answers;
  }

  void answer(Channel channel, HttpRequest request) {
    if (open.size() == maxOpen) {
      makeRoom();
    }
    var asked = new Asked(channel, request, Exchange.routeOf(request));
    open.add(asked);
    waiting.add(asked);
    channel.closeFuture().addListener(_ -> forget(asked));
    startNext();
  }

  private void makeRoom() {
    Map<String, Long> counts = open.stream().collect(groupingBy(Asked::route, counting()));
    Asked loser =
        Collections.max(
            open,
            comparing((Asked each) -> counts.getOrDefault(each.route(), 0L))
                .thenComparing(Asked::hasHungUp));
    forget(loser);
    loser.channel().close();
  }

  private void forget(Asked asked) {
    open.remove(asked);
    waiting.remove(asked);
  }

  private void startNext() {
    waiting.stream()
        .filter(_ -> running.size() < MAX_THREADS)
        .filter(each -> Collections.frequency(running, each.route()) < THREADS_OF_A_ROUTE)
        .min(comparing(Asked::hasHungUp))
        .ifPresent(this::start);
  }

  private void start(Asked asked) {
    waiting.remove(asked);
    running.add(asked.route());
    Thread.ofVirtual().name("http").start(() -> run(asked));
  }

  private void run(Asked asked) {
    FullHttpResponse answer = answers.apply(asked.request());
    try {
      asked.channel().eventLoop().execute(() -> finish(asked, answer));
    } catch (RejectedExecutionException _) {
      // The port has closed.
    }
  }

  private void finish(Asked asked, FullHttpResponse answer) {
    running.remove(asked.route());
    asked.channel().writeAndFlush(answer).addListener(ChannelFutureListener.CLOSE);
    startNext();
  }
}
