package io.steadytail.client.feed;

/**
 * Judges whether a consumer is gaining on the head of one log. Each time that it gets to where the
 * head was, it measures the head's lead again. It is only tuning: either verdict is safe.
 */
final class Chase {
  /** The lead swings from one pass to the next, and a short catch-up need not be measured. */
  private static final int LEAST_PASSES_BETWEEN_LOOKS = 8;

  /** One may come from a restart, or from a burst of writes. */
  private static final int MOST_LOOKS_WITHOUT_GAIN = 1;

  private long reached;
  private long head;
  private long shortestLead = Long.MAX_VALUE;
  private int passes;
  private int looksWithoutGain;

  void moveTo(long sequence) {
    if (sequence < reached) {
      head = 0; // It may be a new log, which never gets that far.
    }
    passes += sequence == reached ? 0 : 1;
    reached = sequence;
  }

  boolean wantsTheHead() {
    return passes >= LEAST_PASSES_BETWEEN_LOOKS && reached >= head;
  }

  void hearHead(long sequence) {
    long lead = Math.max(0, sequence - reached);
    looksWithoutGain += lead < shortestLead - shortestLead / 8 ? 0 : 1;
    shortestLead = Math.min(shortestLead, lead);
    head = sequence;
    passes = 0;
  }

  boolean isLost() {
    return looksWithoutGain > MOST_LOOKS_WITHOUT_GAIN;
  }
}
