package io.steadytail.cli.migrate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import redis.clients.jedis.HostAndPort;

class RedisOptionsTest {
  @ParameterizedTest
  @CsvSource({
    "fares_cache:7000, fares_cache, 7000",
    "rediss://reader@fares_cache/2, fares_cache, 6379",
    "redis://ada%40example.com@10.0.2.1:, 10.0.2.1, 6379",
    "redis://[::1]:7000/, [::1], 7000"
  })
  void aSourceIsNamedAsRedisClientsNameIt(String url, String host, int port) {
    assertThat(addressOf(url)).isEqualTo(new HostAndPort(host, port));
  }

  @ParameterizedTest
  @ValueSource(strings = {"redis://reader:sesame@fares_cache", "cache:sesame", "http://sesame"})
  void anErrorNeverQuotesIt(String url) {
    assertThatThrownBy(() -> addressOf(url)).hasMessageNotContaining("sesame");
  }

  private static HostAndPort addressOf(String url) {
    return CommandLine.populateCommand(new RedisOptions(), url).address();
  }
}
