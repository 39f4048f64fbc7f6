package io.steadytail.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.steadytail.client.feed.FeedEvent;
import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.protocol.collection.WholeValues;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The feed's events as lines of JSON. A line that has any bytes but UTF-8 has them all in Base64.
 */
final class JsonLines {
  private static final JsonMapper JSON = new JsonMapper();

  private boolean base64;

  private JsonLines() {}

  /** With its line break. */
  static byte[] of(FeedEvent event) {
    var encoder = new JsonLines();
    ObjectNode line = encoder.lineOf(event);
    if (encoder.base64) {
      line = encoder.lineOf(event).put("base64", true);
    }
    byte[] json = JSON.writeValueAsBytes(line.put("partition", event.partition()));
    byte[] bytes = Arrays.copyOf(json, json.length + 1);
    bytes[json.length] = '\n';
    return bytes;
  }

  private ObjectNode lineOf(FeedEvent event) {
    ObjectNode line = JSON.createObjectNode();
    return switch (event) {
      case FeedEvent.Put put -> {
        line.put("event", "put").put("key", text(put.key())).put("type", put.type().redisName());
        addValue(line, put);
        if (put.expiresAtMillis() != Item.NEVER) {
          line.put("expiresAt", put.expiresAtMillis());
        }
        yield line.put("version", text(put.version()));
      }
      case FeedEvent.Delete delete ->
          line.put("event", delete.expired() ? "expire" : "delete")
              .put("key", text(delete.key()))
              .put("version", text(delete.version()));
      case FeedEvent.Relist relist ->
          line.put("event", "relist").put("cause", relist.cause().name().toLowerCase(Locale.ROOT));
      case FeedEvent.Listed _ -> line.put("event", "listed");
    };
  }

  private void addValue(ObjectNode line, FeedEvent.Put put) {
    switch (put.type()) {
      case STRING -> line.put("value", text(put.value()));
      case HASH -> {
        ObjectNode fields = line.putObject("value");
        WholeValues.membersOf(put.type(), put.value())
            .forEach(each -> fields.put(text(each.name()), text(each.value())));
      }
      case SET -> {
        ArrayNode members = line.putArray("value");
        WholeValues.membersOf(put.type(), put.value())
            .forEach(each -> members.add(text(each.name())));
      }
      case SORTED_SET -> {
        ObjectNode scores = line.putObject("value");
        WholeValues.membersOf(put.type(), put.value())
            .forEach(each -> scores.put(text(each.name()), each.score()));
      }
      default -> throw new IllegalArgumentException("no key has the type " + put.type());
    }
  }

  private String text(byte[] bytes) {
    base64 = base64 || !ByteBufUtil.isText(Unpooled.wrappedBuffer(bytes), UTF_8);
    return base64 ? Base64.getEncoder().encodeToString(bytes) : new String(bytes, UTF_8);
  }

  /** The texts sort as the versions do. */
  private static String text(Version version) {
    HexFormat hex = HexFormat.of();
    return hex.toHexDigits(version.counter())
        + hex.toHexDigits(version.writer() ^ Long.MIN_VALUE)
        + hex.toHexDigits(version.step());
  }
}
