package dev.marisol.controls.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.ManualClock;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.admission.ShedReason;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LateLoadTest {
  /** The caller's choice to retry elsewhere depends on the loader's reason. */
  @Test
  void loaderThatShedsAtTheDeadlineKeepsItsException() {
    ManualClock clock = new ManualClock();
    ShedException refusal = new ShedException(ShedReason.QUEUE_DELAY);
    LookAsideCache<String, String> cache =
        LookAsideCache.<String, String>builder(
                new FakeCacheStore(),
                (key, context) -> {
                  CompletableFuture<String> load = new CompletableFuture<>();
                  clock.schedule(
                      context.deadline().getRemainingNanos(),
                      () -> load.completeExceptionally(refusal));
                  return load;
                })
            .ttl(Duration.ofSeconds(2))
            .maxStaleness(Duration.ofSeconds(2))
            .scheduler(clock)
            .build();
    var read = cache.getAsync("a", RequestContext.DEFAULT);
    clock.advance(Duration.ofMinutes(5));

    assertThat(read).failsWithin(Duration.ZERO).withThrowableThat().havingCause().isSameAs(refusal);
  }
}
