package io.steadytail.scheduler;

/** An allowance that slices pay from by their estimates, and that is settled by what they used. */
final class Account {
  /** Estimates that no disk operation follows are forgotten at this rate a window. */
  private static final double PREPAID_DECAY = 0.5;

  final Buckets buckets = new Buckets();

  /** What it has lately been charged in a second. */
  final Rates spent = new Rates(0);

  private final Rates prepaid = new Rates(0);
  private final Rates charged = new Rates(0);

  void prepay(Resource resource, double estimate) {
    prepaid.add(resource, estimate);
    charge(resource, estimate);
  }

  /** Charges what was really used beyond the estimates. */
  void settle(Resource resource, double used) {
    double covered = Math.min(used, prepaid.get(resource));
    prepaid.add(resource, -covered);
    charge(resource, used - covered);
  }

  void closeWindow(double seconds) {
    for (Resource resource : Resource.ALL) {
      spent.blend(resource, charged.get(resource) / seconds);
      charged.set(resource, 0);
      prepaid.set(resource, PREPAID_DECAY * prepaid.get(resource));
    }
  }

  private void charge(Resource resource, double amount) {
    buckets.take(resource, amount);
    charged.add(resource, amount);
  }
}
