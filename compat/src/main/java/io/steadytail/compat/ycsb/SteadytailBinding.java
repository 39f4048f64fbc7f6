package io.steadytail.compat.ycsb;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.steadytail.client.ClientSettings;
import io.steadytail.client.RefusedException;
import io.steadytail.client.SteadytailClient;
import io.steadytail.client.SteadytailException;
import io.steadytail.protocol.net.Wire;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.Vector;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import site.ycsb.ByteArrayByteIterator;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.DBException;
import site.ycsb.Status;

/**
 * Stores a YCSB record as one value. Updating some of its fields would be a read-modify-write, so
 * workloads must set {@code writeallfields=true}. YCSB makes one binding for each of its threads.
 */
public final class SteadytailBinding extends DB {
  private @Nullable SteadytailClient client;

  @Override
  public void init() throws DBException {
    String seeds = getProperties().getProperty("steadytail.seeds");
    if (seeds == null || !Boolean.parseBoolean(getProperties().getProperty("writeallfields"))) {
      throw new DBException("set steadytail.seeds=HOST:PORT,... and writeallfields=true");
    }
    client = SteadytailClient.connect(ClientSettings.of(seeds));
  }

  @Override
  public void cleanup() {
    Objects.requireNonNull(client).close();
  }

  @Override
  public Status read(
      String table, String key, @Nullable Set<String> fields, Map<String, ByteIterator> result) {
    return attempt(
        store -> {
          byte[] value = store.get(keyOf(table, key));
          if (value == null) {
            return Status.NOT_FOUND;
          }
          for (ByteBuf in = Unpooled.wrappedBuffer(value); in.isReadable(); ) {
            String field = new String(Wire.readKey(in), UTF_8);
            byte[] content = Wire.readValue(in);
            if (fields == null || fields.contains(field)) {
              result.put(field, new ByteArrayByteIterator(content));
            }
          }
          return Status.OK;
        });
  }

  @Override
  public Status insert(String table, String key, Map<String, ByteIterator> values) {
    ByteBuf record = Unpooled.buffer();
    values.forEach(
        (field, content) -> {
          Wire.writeKey(record, field.getBytes(UTF_8));
          Wire.writeValue(record, content.toArray());
        });
    return attempt(
        store -> {
          store.put(keyOf(table, key), ByteBufUtil.getBytes(record));
          return Status.OK;
        });
  }

  @Override
  public Status update(String table, String key, Map<String, ByteIterator> values) {
    return insert(table, key, values);
  }

  @Override
  public Status delete(String table, String key) {
    return attempt(store -> store.delete(keyOf(table, key)) ? Status.OK : Status.NOT_FOUND);
  }

  /** Keys are not stored in order. */
  @Override
  @SuppressWarnings("NonApiType") // YCSB fixes the signature.
  public Status scan(
      String table,
      String startKey,
      int count,
      @Nullable Set<String> fields,
      Vector<HashMap<String, ByteIterator>> result) {
    return Status.NOT_IMPLEMENTED;
  }

  private Status attempt(Function<SteadytailClient, Status> operation) {
    try {
      return operation.apply(Objects.requireNonNull(client));
    } catch (SteadytailException failure) {
      return failure instanceof RefusedException ? Status.SERVICE_UNAVAILABLE : Status.ERROR;
    }
  }

  private static byte[] keyOf(String table, String key) {
    return (table + ":" + key).getBytes(UTF_8);
  }
}
