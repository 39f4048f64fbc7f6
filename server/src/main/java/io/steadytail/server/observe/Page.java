package io.steadytail.server.observe;

import static io.steadytail.server.observe.Exchange.TEXT;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.function.Supplier;

/** The live page of a node or a gateway, and the history that it charts. */
final class Page {
  private final History history;

  Page(HttpPort http, Supplier<History.Reading> readings) {
    var kept = new History(readings.get(), System.nanoTime());
    history = kept;
    http.every(History.STEP, () -> kept.add(readings.get(), System.nanoTime()));
  }

  static void sendHtml(Exchange exchange) throws IOException {
    exchange.send(200, "text/html; charset=utf-8", resource("page.html"));
  }

  static void sendScript(Exchange exchange) throws IOException {
    exchange.send(200, "text/javascript", resource("page.js"));
  }

  void sendHistory(Exchange exchange) {
    String query = exchange.getQueryString();
    if (query.matches("(from=[0-9]{1,15})?")) {
      long from = query.isEmpty() ? 0 : Long.parseLong(query.substring("from=".length()));
      exchange.sendJson(history.from(from, System.nanoTime()));
    } else {
      exchange.send(400, TEXT, "expected ?from=STEP\n");
    }
  }

  private static String resource(String name) throws IOException {
    try (InputStream in = Objects.requireNonNull(Page.class.getResourceAsStream(name))) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }
}
