package dev.marisol.services.booking;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.tier.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class LookupSharingTest {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(1);

  private final EventLoop loop = new SimulatedWorld(1, 1).getLoop();
  private final LookupSharing sharing =
      new LookupSharing.Coalescing(loop, TIMEOUT_NANOS, new Metrics());
  private final List<RequestContext> contexts = new ArrayList<>();
  private final List<Consumer<LookupResult>> lookups = new ArrayList<>();
  private final List<LookupResult> results = new ArrayList<>();

  @Test
  void answersConcurrentReadsOfOneKeyFromOneLookup() {
    startRead(0);
    startRead(0);
    LookupResult result = new LookupResult(Refusal.SHED, false);
    lookups.get(0).accept(result);

    assertThat(lookups).hasSize(1);
    assertThat(results).containsExactly(result, result);
  }

  @Test
  void outlivesFirstReadThatIsAboutToExpire() {
    startRead(TIMEOUT_NANOS - MILLISECONDS.toNanos(1));

    assertThat(contexts.get(0).deadline().getExpiryNanos() - loop.nanoTime())
        .isEqualTo(TIMEOUT_NANOS / 2);
  }

  private void startRead(long ageNanos) {
    long startNanos = loop.nanoTime() - ageNanos;
    sharing.share(
        7,
        RequestContext.DEFAULT.withDeadline(Deadline.of(loop, startNanos, TIMEOUT_NANOS)),
        (context, onResult) -> {
          contexts.add(context);
          lookups.add(onResult);
        },
        results::add);
  }
}
