package dev.marisol.controls.retry;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BackoffTest {
  private final RandomGenerator random = new SplittableRandom(1);

  @Test
  void growsUpToTheMaximum() {
    Backoff backoff = new Backoff(10, 3, 100, Backoff.Jitter.NONE);

    assertThat(
            IntStream.of(0, 1, 2, 3, 10_000)
                .mapToLong(index -> backoff.drawDelayNanos(index, random)))
        .containsExactly(10L, 30L, 90L, 100L, 100L);
  }

  @Test
  void drawsJitterOverItsWholeRange() {
    LongSummaryStatistics full = drawDelays(Backoff.Jitter.FULL);
    LongSummaryStatistics equal = drawDelays(Backoff.Jitter.EQUAL);

    assertThat(List.of(full.getMin(), full.getMax(), equal.getMin(), equal.getMax()))
        .containsExactly(0L, 39L, 20L, 39L);
  }

  private LongSummaryStatistics drawDelays(Backoff.Jitter jitter) {
    Backoff backoff = new Backoff(10, 2, 100, jitter);
    return LongStream.generate(() -> backoff.drawDelayNanos(2, random))
        .limit(1000)
        .summaryStatistics();
  }
}
