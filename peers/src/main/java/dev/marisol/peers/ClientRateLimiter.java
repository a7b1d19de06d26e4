package dev.marisol.peers;

import dev.marisol.controls.NanoClock;
import io.github.bucket4j.Bandwidth;
import io.github.bucket4j.Bucket;
import io.github.bucket4j.TimeMeter;
import io.github.bucket4j.local.SynchronizationStrategy;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The usual defence against bots: a Bucket4j token bucket for each client, on one loop of one
 * gateway. It is off by default, since its rate must be tuned to the fastest welcome client. Turn
 * it on to compare a peer with {@code fairness}. With a tuned rate it saves the people of {@code
 * on-sale} as well as that control does; see journal/on-sale.md. Confined to one loop.
 */
public final class ClientRateLimiter {
  /** The first part of the name of each parameter. */
  public static final String NAME = "per_client";

  /** As in a full zone of nginx's {@code limit_req}, the least recent client is forgotten. */
  private static final int MAX_CLIENT_COUNT = 100_000;

  private static final double MIN_RATE = 0.001;
  private static final double MAX_RATE = 1e6;
  private static final int DEFAULT_BURST_COUNT = 10;

  private final Bandwidth bandwidth;
  private final TimeMeter timeMeter;
  private final Map<Long, Bucket> bucketsByClient =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true) {
        @Override
        protected boolean removeEldestEntry(Map.Entry<Long, Bucket> eldest) {
          return size() > MAX_CLIENT_COUNT;
        }
      };

  private ClientRateLimiter(double rate, long burstCount, NanoClock clock) {
    bandwidth =
        Bandwidth.builder()
            .capacity(burstCount)
            .refillGreedy(1, Duration.ofNanos(Math.round(1e9 / rate)))
            .build();
    timeMeter =
        new TimeMeter() {
          @Override
          public long currentTimeNanos() {
            return clock.nanoTime();
          }

          @Override
          public boolean isWallClockBased() {
            return false;
          }
        };
  }

  /**
   * Returns the limiter that {@code values} configure, if they have {@code per_client.rate}.
   *
   * @throws IllegalArgumentException naming an unknown key or a bad value
   */
  public static Optional<ClientRateLimiter> create(Map<String, String> values, NanoClock clock) {
    PresetParameters parameters = new PresetParameters(NAME, values, 1);
    double rate = parameters.getNumber("rate", 0, MIN_RATE, MAX_RATE);
    double burstCount = parameters.getNumber("burst", DEFAULT_BURST_COUNT, 1, MAX_RATE);
    parameters.rejectUnknownKeys();
    return rate == 0
        ? Optional.empty()
        : Optional.of(new ClientRateLimiter(rate, Math.round(burstCount), clock));
  }

  /** Returns whether the client may send a request now, and if so counts it. */
  public boolean tryAcquirePermit(long clientId) {
    return bucketsByClient.computeIfAbsent(clientId, unused -> createBucket()).tryConsume(1);
  }

  private Bucket createBucket() {
    return Bucket.builder()
        .addLimit(bandwidth)
        .withCustomTimePrecision(timeMeter)
        .withSynchronizationStrategy(SynchronizationStrategy.NONE)
        .build();
  }
}
