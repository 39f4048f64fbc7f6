package com.example.fares;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.client.SteadytailClient;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;
import reactor.core.publisher.Mono;

@RestController
class Fares {
  private final SteadytailClient store;

  Fares(SteadytailClient store) {
    this.store = store;
  }

  @PutMapping("/fares/{ride}")
  Mono<Void> save(@PathVariable String ride, @RequestBody String fare) {
    return Mono.fromFuture(store.putAsync(key(ride), fare.getBytes(UTF_8)));
  }

  @GetMapping(path = "/fares/{ride}", produces = "text/plain")
  Mono<ResponseEntity<String>> find(@PathVariable String ride) {
    return Mono.fromFuture(store.getAsync(key(ride)))
        .map(fare -> ResponseEntity.ok(new String(fare, UTF_8)))
        .defaultIfEmpty(ResponseEntity.notFound().build());
  }

  private static byte[] key(String ride) {
    return ("fare/" + ride).getBytes(UTF_8);
  }
}
