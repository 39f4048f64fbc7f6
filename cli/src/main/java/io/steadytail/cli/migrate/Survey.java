package io.steadytail.cli.migrate;

import io.steadytail.core.ValueType;

/** Prints the keys that won't fit. It fetches collections, whose packed size only a copy shows. */
final class Survey implements RedisSource.Sink {
  private final LeftOut leftOut = new LeftOut();

  private Survey() {}

  static LeftOut of(RedisDatabase redis, Scope scope, boolean mayEvict) {
    System.err.printf("Looking through %,d keys for any that won't fit.%n", redis.keyCount());
    var survey = new Survey();
    redis.readAll(scope, mayEvict, survey);
    System.out.printf("%,d keys won't fit.%n", survey.leftOut.count());
    return survey.leftOut;
  }

  @Override
  public boolean wantsStrings() {
    return false;
  }

  @Override
  public void value(byte[] key, ValueType type, byte[] value, RedisSource.Life life) {}

  @Override
  public void leftOut(byte[] key, Omission why) {
    // A follower gets such a key once it stops changing.
    if (why != Omission.UNSTEADY) {
      var _ = leftOut.add(key, why);
      LeftOut.announce(key, why);
    }
  }
}
