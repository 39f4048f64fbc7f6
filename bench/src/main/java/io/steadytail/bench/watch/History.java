package io.steadytail.bench.watch;

import io.steadytail.bench.load.Load;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A sample for each second of a run, from second zero, taken on a thread of its own. */
public final class History implements AutoCloseable {
  /** Takes one sample. */
  public interface Source {
    Sample sample(int second) throws IOException;
  }

  private final List<Sample> samples = new ArrayList<>();
  private final Thread thread;
  private @Nullable Exception failure;

  public History(Load load, Source source) {
    thread = Thread.ofPlatform().name("history").daemon().start(() -> record(load, source));
  }

  /** Waits for that second, if need be. */
  public synchronized Sample at(int second) throws InterruptedException {
    while (samples.size() <= second) {
      if (failure != null) {
        throw new IllegalStateException("could not sample the nodes: " + failure, failure);
      }
      wait();
    }
    return samples.get(second);
  }

  /** A figure at each second from {@code from} to {@code to}, both included. */
  public synchronized double[] series(int from, int to, ToDoubleFunction<Sample> figure)
      throws InterruptedException {
    at(to);
    return IntStream.rangeClosed(from, to).mapToObj(samples::get).mapToDouble(figure).toArray();
  }

  public double rise(int from, int to, ToDoubleFunction<Sample> figure)
      throws InterruptedException {
    return figure.applyAsDouble(at(to)) - figure.applyAsDouble(at(from));
  }

  /** The rise in the sum over all nodes. */
  public double rise(int from, int to, Stat stat) throws InterruptedException {
    return rise(from, to, sample -> sample.sum(stat));
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void record(Load load, Source source) {
    try {
      for (int second = 0; ; second++) {
        load.sleepUntil(second);
        Sample sample = source.sample(second);
        synchronized (this) {
          samples.add(sample);
          notifyAll();
        }
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      synchronized (this) {
        failure = e;
        notifyAll();
      }
    }
  }
}
