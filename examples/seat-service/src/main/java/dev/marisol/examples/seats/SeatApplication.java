package dev.marisol.examples.seats;

import com.netflix.concurrency.limits.limit.Gradient2Limit;
import dev.marisol.peers.servlet.NetflixFilter;
import io.lettuce.core.ClientOptions;
import io.lettuce.core.RedisClient;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.resource.ClientResources;
import io.lettuce.core.resource.Delay;
import java.time.Duration;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Profile;
import org.springframework.jdbc.core.simple.JdbcClient;

/** A seat service on Tomcat, HikariCP and Lettuce. A profile selects its protection. */
@SpringBootApplication(proxyBeanMethods = false)
public final class SeatApplication {
  private static final Duration REDIS_TIMEOUT = Duration.ofMillis(100);

  /** Needs the properties {@code spring.datasource.url} and {@code redis.url}. */
  public static void main(String[] args) {
    SpringApplication.run(SeatApplication.class, args);
  }

  @Bean
  StatefulRedisConnection<String, String> redis(@Value("${redis.url}") String url) {
    RedisClient client =
        RedisClient.create(
            ClientResources.builder().reconnectDelay(Delay.constant(REDIS_TIMEOUT)).build(), url);
    client.setOptions(
        ClientOptions.builder()
            .disconnectedBehavior(ClientOptions.DisconnectedBehavior.REJECT_COMMANDS)
            .build());
    StatefulRedisConnection<String, String> connection = client.connect();
    connection.setTimeout(REDIS_TIMEOUT);
    return connection;
  }

  @Bean
  @Profile("!semaphore")
  SeatRepository seats(JdbcClient jdbc) {
    return new SeatRepository(jdbc);
  }

  @Bean
  @Profile("netflix")
  NetflixFilter netflixFilter() {
    return new NetflixFilter(Gradient2Limit.newDefault());
  }

  @Bean
  @Profile("!library")
  AvailabilityReader cachedReader(
      StatefulRedisConnection<String, String> redis, SeatRepository seats) {
    return new PlainCache(redis, seats);
  }
}
