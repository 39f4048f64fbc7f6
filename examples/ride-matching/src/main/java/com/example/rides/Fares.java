package com.example.rides;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.client.Hashes;
import io.steadytail.client.Op;
import io.steadytail.client.Operations.Watched;
import io.steadytail.client.SteadytailClient;

/** What each rider owes. One hash has the sum and the rides in it, so they change together. */
public final class Fares {
  private static final byte[] OWED = bytes("owed");

  private final SteadytailClient store;

  public Fares(SteadytailClient store) {
    this.store = store;
  }

  /** Charges a ride once, however often this is called for it, and by however many services. */
  public void charge(String rider, String ride, long cents) {
    byte[] field = bytes("ride/" + ride);
    Op<Long> charge =
        Hashes.put(field, bytes(Long.toString(cents))).then(Hashes.increment(OWED, cents));
    boolean charged = false;
    while (!charged) {
      charged =
          Retry.run(
              () -> {
                Watched account = store.watch(key(rider));
                return Hashes.contains(field).on(account)
                    || store.run(key(rider), charge.ifUnchanged(account)).isPresent();
              });
    }
  }

  /** Frees a ride's place in the hash. Call it once nobody will repeat its charge. */
  public void forget(String rider, String ride) {
    Retry.run(() -> store.run(key(rider), Hashes.remove(bytes("ride/" + ride))));
  }

  public long owedBy(String rider) {
    return Retry.run(() -> store.run(key(rider), Hashes.get(OWED)))
        .map(digits -> Long.parseLong(new String(digits, UTF_8)))
        .orElse(0L);
  }

  private static byte[] key(String rider) {
    return bytes("account/" + rider);
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
