package dev.marisol.controls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.NumericChars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;

class RequestContextTest {
  private static final Duration MAX_TIMEOUT = Duration.ofSeconds(10);
  private static final ContextHeaders TRUSTING = new ContextHeaders(MAX_TIMEOUT, true);

  @Test
  void crossesAWrappedExecutorAndRestoresTheContextOfItsThread() throws Exception {
    RequestContext context = RequestContext.DEFAULT.asRetry();
    ExecutorService pool = Executors.newSingleThreadExecutor();
    try (RequestContext.Scope unused = context.attach()) {
      assertThat(
              CompletableFuture.supplyAsync(
                      RequestContext::getCurrent, RequestContext.wrapExecutor(pool))
                  .get())
          .isSameAs(context);
      assertThat(pool.submit(RequestContext::getCurrent).get()).isSameAs(RequestContext.DEFAULT);
    } finally {
      pool.shutdown();
    }
    assertThat(RequestContext.getCurrent()).isSameAs(RequestContext.DEFAULT);
  }

  @Property(tries = 200, seed = "1")
  void crossesAHopWithTheTimeThatIsLeft(
      @ForAll @IntRange(max = 254) int level,
      @ForAll @IntRange(max = 20_000) int elapsedMillis,
      @ForAll boolean isRetry) {
    ManualClock clock = new ManualClock();
    RequestContext sent =
        new RequestContext(clock.createDeadline(MAX_TIMEOUT), new Priority(level), isRetry);
    clock.advance(Duration.ofMillis(elapsedMillis));
    Map<String, String> headers = new HashMap<>();

    ContextHeaders.writeContext(sent, headers::put);
    RequestContext received = TRUSTING.readContext(headers::get, Priority.NORMAL);

    assertThat(received.withDeadline(sent.deadline())).isEqualTo(sent);
    assertThat(received.deadline().getTimeoutNanos())
        .isEqualTo(Math.max(0, sent.deadline().getRemainingNanos()));
  }

  @Property(tries = 1000, seed = "1")
  void noHeaderValueExtendsTheTimeoutOrGainsExemption(
      @ForAll @NumericChars @Chars({'-', '+', '.', ' ', '\u0663'}) @StringLength(max = 21)
          String value) {
    if (value.matches("[0-9]+")) {
      RequestContext context = TRUSTING.readContext(name -> value, Priority.NORMAL);
      assertThat(context.deadline().getTimeoutNanos()).isBetween(0L, MAX_TIMEOUT.toNanos());
      assertThat(context.priority()).isNotEqualTo(Priority.EXEMPT);
    } else {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> TRUSTING.readContext(name -> value, Priority.NORMAL))
          .withMessageContaining(ContextHeaders.TIMEOUT_HEADER);
    }
  }

  @Test
  void ignoresThePriorityHeaderByDefault() {
    Map<String, String> headers = Map.of(ContextHeaders.PRIORITY_HEADER, "254");

    assertThat(
            new ContextHeaders(MAX_TIMEOUT).readContext(headers::get, Priority.NORMAL).priority())
        .isEqualTo(Priority.NORMAL);
  }
}
