package dev.marisol.examples.frontend;

import dev.marisol.controls.retry.RetryBudget;
import dev.marisol.controls.spring.client.FailoverRequestFactory;
import java.net.URI;
import java.net.http.HttpClient;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.boot.jdbc.autoconfigure.DataSourceAutoConfiguration;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Profile;
import org.springframework.http.client.JdkClientHttpRequestFactory;
import org.springframework.web.client.RestClient;
import org.springframework.web.util.UriComponentsBuilder;

/** A front end that calls replicas of the seat service. A profile selects its HTTP client. */
@SpringBootApplication(proxyBeanMethods = false, exclude = DataSourceAutoConfiguration.class)
public final class FrontEndApplication {
  /** Needs the property {@code seats.replicas}, a list of origins. */
  public static void main(String[] args) {
    SpringApplication.run(FrontEndApplication.class, args);
  }

  @Bean
  @Profile("library")
  RestClient failoverClient(@Value("${seats.replicas}") List<URI> replicas) {
    var factory = FailoverRequestFactory.builder(new RetryBudget(0.1)).replicas(replicas).build();
    return RestClient.builder().baseUrl(replicas.get(0)).requestFactory(factory).build();
  }

  /** Sends each request to a random replica, as a load balancer without health checks does. */
  @Bean
  @Profile("!library")
  RestClient plainClient(@Value("${seats.replicas}") List<URI> replicas) {
    var factory =
        new JdkClientHttpRequestFactory(
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build());
    return RestClient.builder()
        .baseUrl(replicas.get(0))
        .requestFactory(
            (uri, method) -> {
              URI replica = replicas.get(ThreadLocalRandom.current().nextInt(replicas.size()));
              return factory.createRequest(
                  UriComponentsBuilder.fromUri(uri).uri(replica).build(true).toUri(), method);
            })
        .build();
  }
}
