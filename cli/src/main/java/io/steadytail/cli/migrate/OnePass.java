package io.steadytail.cli.migrate;

import io.steadytail.cli.CommandFailure;
import io.steadytail.cli.data.Loader;
import io.steadytail.cli.data.Progress;
import io.steadytail.core.ValueType;
import java.util.ArrayList;
import java.util.List;

/** Copies each of a Redis's keys once, as ordinary background writes. */
final class OnePass implements RedisSource.Sink {
  private final Progress progress = new Progress();
  private final LeftOut leftOut = new LeftOut();
  private final Loader loader;
  private final SparedKeys spared;
  private long expected;

  OnePass(Loader loader, SparedKeys spared) {
    this.loader = loader;
    this.spared = spared;
  }

  /** Returns every problem, since an operator who accepts one must not accept others unseen. */
  List<String> copy(RedisDatabase redis, Scope scope, Allowances allowed) {
    List<String> problems = new ArrayList<>();
    try {
      expected = redis.keyCount();
      redis.readAll(scope, allowed.evictions, this);
      loader.finish();
      spared.note(List.of(leftOut));
      System.out.println("Imported " + progress.summary());
    } catch (CommandFailure failure) {
      problems.add(String.valueOf(failure.getMessage()));
    } catch (RedisFailure failure) {
      problems.add(failure.reason() + ". Repeat the import with --overwrite");
    }
    LeftOut.describe(List.of(leftOut))
        .forEach(
            (why, keys) -> {
              if (why.isOfAType() || allowed.omissions) {
                System.out.println("Left out " + keys);
              } else {
                problems.add("left out " + keys);
              }
            });
    problems.addAll(allowed.evictions ? List.of() : redis.servers.evictions());
    problems.addAll(allowed.writes ? List.of() : redis.servers.changes());
    return problems;
  }

  @Override
  public void value(byte[] key, ValueType type, byte[] value, RedisSource.Life life) {
    loader.put(key, type, value, life::now);
    synchronized (progress) {
      progress.add(key, value);
      progress.show(Math.min(0.99, (progress.keys() + leftOut.count()) / (expected + 1.0)));
    }
  }

  @Override
  public void leftOut(byte[] key, Omission why) {
    var _ = leftOut.add(key, why);
  }
}
