package com.example.fares;

import io.steadytail.client.ClientSettings;
import io.steadytail.client.SteadytailClient;
import io.steadytail.transport.Access;
import io.steadytail.transport.Credentials;
import io.steadytail.transport.Tls;
import java.nio.file.Path;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;

@SpringBootApplication
public class FaresApplication {
  public static void main(String[] args) {
    SpringApplication.run(FaresApplication.class, args);
  }

  /** Spring closes it at shutdown. */
  @Bean
  SteadytailClient store(
      @Value("${store.seeds}") String seeds,
      @Value("${store.ca}") Path authority,
      @Value("${store.user}") String user,
      @Value("${store.password}") String password) {
    var access = new Access(Tls.trusting(authority), new Credentials(user, password));
    return SteadytailClient.connect(ClientSettings.of(seeds).withSecurity(access));
  }
}
