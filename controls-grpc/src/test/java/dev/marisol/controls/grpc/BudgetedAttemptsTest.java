package dev.marisol.controls.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Scheduler;
import dev.marisol.controls.Timer;
import dev.marisol.controls.retry.RetryBudget;
import io.grpc.CallCredentials;
import io.grpc.ClientStreamTracer;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BudgetedAttemptsTest {
  private final List<Runnable> timerTasks = new ArrayList<>();
  private final Scheduler scheduler =
      new Scheduler() {
        @Override
        public long nanoTime() {
          return 0;
        }

        @Override
        public Timer schedule(long delayNanos, Runnable task) {
          timerTasks.add(task);
          return () -> timerTasks.remove(task);
        }
      };
  private final Context.CancellableContext callContext = Context.ROOT.withCancellation();
  private final BudgetedAttempts attempts =
      new BudgetedAttempts(
          new RetryReservations(new RetryBudget(0)),
          new RetriedStatuses(),
          "test/method",
          callContext,
          new AttemptBarrier(null),
          scheduler);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void callWithADeniedHedgeOutlivesAnUnsentAttemptOnlyIfThatIsResent(boolean isResent) {
    ClientStreamTracer first = startAttempt(0, /* isTransparentRetry= */ false);
    startAttempt(1, /* isTransparentRetry= */ false);

    first.streamClosed(Status.UNAVAILABLE);
    if (isResent) {
      startAttempt(0, /* isTransparentRetry= */ true);
    }
    timerTasks.forEach(Runnable::run);

    assertThat(callContext.isCancelled()).isEqualTo(!isResent);
  }

  @Test
  void channelWithoutTracersSendsItsCall() {
    List<Metadata> appliedHeaders = new ArrayList<>();

    new AttemptBarrier(null)
        .applyRequestMetadata(
            null,
            Runnable::run,
            new CallCredentials.MetadataApplier() {
              @Override
              public void apply(Metadata headers) {
                appliedHeaders.add(headers);
              }

              @Override
              public void fail(Status status) {
                throw status.asRuntimeException();
              }
            });

    assertThat(appliedHeaders).hasSize(1);
  }

  private ClientStreamTracer startAttempt(int previousCount, boolean isTransparentRetry) {
    return attempts.newClientStreamTracer(
        ClientStreamTracer.StreamInfo.newBuilder()
            .setPreviousAttempts(previousCount)
            .setIsTransparentRetry(isTransparentRetry)
            .build(),
        new Metadata());
  }
}
