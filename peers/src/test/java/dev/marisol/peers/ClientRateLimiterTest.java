package dev.marisol.peers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClientRateLimiterTest {
  private long nowNanos;

  private static long countPermits(ClientRateLimiter limiter, long clientId) {
    return IntStream.range(0, 100).filter(index -> limiter.tryAcquirePermit(clientId)).count();
  }

  @Test
  void givesEachClientItsBurstAndThenItsRate() {
    ClientRateLimiter limiter =
        ClientRateLimiter.create(
                Map.of("per_client.rate", "2", "per_client.burst", "5"), () -> nowNanos)
            .orElseThrow();

    assertThat(countPermits(limiter, 1)).isEqualTo(5);
    assertThat(countPermits(limiter, 2)).isEqualTo(5);
    nowNanos += 1_500_000_000L;
    assertThat(countPermits(limiter, 1)).isEqualTo(3);
  }

  @Test
  void isAbsentWithoutARate() {
    assertThat(ClientRateLimiter.create(Map.of(), () -> nowNanos)).isEmpty();
  }

  @Test
  void namesAnInvalidParameter() {
    assertThatThrownBy(
            () -> ClientRateLimiter.create(Map.of("per_client.rate", "0"), () -> nowNanos))
        .hasMessageContaining("per_client.rate must be a number");
  }
}
