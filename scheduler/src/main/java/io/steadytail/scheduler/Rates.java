package io.steadytail.scheduler;

import java.util.Arrays;

/** An amount of each {@link Resource}, usually per second. */
final class Rates {
  private final double[] amounts = new double[Resource.ALL.size()];

  Rates(double each) {
    Arrays.fill(amounts, each);
  }

  double get(Resource resource) {
    return amounts[resource.ordinal()];
  }

  void set(Resource resource, double amount) {
    amounts[resource.ordinal()] = amount;
  }

  void add(Resource resource, double amount) {
    amounts[resource.ordinal()] += amount;
  }

  /** Moves an average that mostly reflects its last three samples. */
  void blend(Resource resource, double sample) {
    add(resource, 0.3 * (sample - get(resource)));
  }
}
