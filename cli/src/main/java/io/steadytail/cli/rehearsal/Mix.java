package io.steadytail.cli.rehearsal;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** What one caller sends. Slow requests would take all the places of a caller that mixed them. */
record Mix<T>(List<T> requests) {
  static <T> Mix<T> of(int share, T request) {
    return new Mix<>(Collections.nCopies(share, request));
  }

  Mix<T> and(int share, T request) {
    return new Mix<>(
        Stream.concat(requests.stream(), of(share, request).requests.stream()).toList());
  }

  T draw() {
    return requests.get(ThreadLocalRandom.current().nextInt(requests.size()));
  }
}
