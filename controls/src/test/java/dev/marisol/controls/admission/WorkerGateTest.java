package dev.marisol.controls.admission;

import static dev.marisol.controls.RequestContext.DEFAULT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.ManualClock;
import dev.marisol.controls.Mode;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Threads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class WorkerGateTest {
  /** Its clock stands still, so it predicts no delay and only the gate refuses. */
  private final AdmissionController controller =
      new AdmissionController(QueueDelayLimit.DEFAULT, new ManualClock());

  private final WorkerGate gate = new WorkerGate(1, 5, controller);
  private final List<Integer> startOrder = new CopyOnWriteArrayList<>();
  private final List<FutureTask<Boolean>> waiters = new ArrayList<>();

  @Test
  void startsWaitersInArrivalOrderAndReservesRoomForCriticalOnes() throws Exception {
    RequestContext critical = DEFAULT.withPriority(Priority.CRITICAL);
    Permit holder = gate.acquire(DEFAULT);
    for (int index = 0; index < 4; index++) {
      startWaiter(DEFAULT);
    }

    assertThat(gate.acquire(DEFAULT).getShedReason()).isEqualTo(ShedReason.QUEUE_FULL);
    startWaiter(critical);
    assertThat(gate.acquire(critical).getShedReason()).isEqualTo(ShedReason.QUEUE_FULL);
    holder.close();
    for (FutureTask<Boolean> waiter : waiters) {
      assertThat(waiter.get()).isTrue();
    }
    assertThat(startOrder).containsExactly(0, 1, 2, 3, 4);
  }

  @Test
  void refusesAWaiterWhenItsDeadlineExpires() throws Exception {
    gate.acquire(DEFAULT);

    Permit permit = gate.acquire(DEFAULT.withDeadline(Deadline.after(Duration.ofMillis(50))));

    assertThat(permit.getShedReason()).isEqualTo(ShedReason.DEADLINE_EXPIRED);
    assertThat(controller.getShedCount(ShedReason.DEADLINE_EXPIRED)).isEqualTo(1);
    assertThat(controller.getWaitingCount()).isZero();
  }

  @Test
  void interruptedWaiterHoldsNothing() throws Exception {
    gate.acquire(DEFAULT);

    startWaiter(DEFAULT).interrupt();

    assertThatThrownBy(waiters.get(0)::get).hasCauseInstanceOf(InterruptedException.class);
    assertThat(controller.getWaitingCount()).isZero();
  }

  @Test
  void exemptRequestsAndOffModeNeedNoWorker() throws Exception {
    gate.acquire(DEFAULT);

    assertThat(gate.acquire(DEFAULT.withPriority(Priority.EXEMPT)).isGranted()).isTrue();
    controller.setMode(Mode.OFF);
    assertThat(gate.acquire(DEFAULT).isGranted()).isTrue();
  }

  @Test
  void observeOnlyQueuesButRefusesNothing() throws Exception {
    controller.setMode(Mode.OBSERVE_ONLY);
    Permit holder = gate.acquire(DEFAULT);
    for (int index = 0; index < 7; index++) {
      startWaiter(DEFAULT.withDeadline(Deadline.after(Duration.ZERO)));
    }
    holder.close();

    for (FutureTask<Boolean> waiter : waiters) {
      assertThat(waiter.get()).isTrue();
    }
    assertThat(controller.getShedCount(ShedReason.DEADLINE_EXPIRED)).isEqualTo(7);
  }

  @Test
  void keepsEveryWorkerThroughTimeoutsInterruptsAndRepeatedReleases() throws Exception {
    int workerCount = 8;
    WorkerGate wideGate = new WorkerGate(workerCount, 16, controller);
    AtomicInteger activeCount = new AtomicInteger();

    Threads.runConcurrently(
        32,
        random -> {
          for (int call = 0; call < 320; call++) {
            if (random.nextInt(10) == 0) {
              Thread.currentThread().interrupt();
            }
            Deadline deadline = Deadline.after(Duration.ofNanos(random.nextInt(2_000_000)));
            try (Permit permit = wideGate.acquire(DEFAULT.withDeadline(deadline))) {
              if (permit.isGranted()) {
                assertThat(activeCount.incrementAndGet()).isLessThanOrEqualTo(workerCount);
                try {
                  Thread.sleep(random.nextInt(2));
                } finally {
                  activeCount.decrementAndGet();
                }
              }
              if (random.nextBoolean()) {
                permit.discard();
              }
            } catch (InterruptedException expected) {
              // One of the ways in which a call ends.
            }
          }
        });

    assertThat(controller.getWaitingCount() + controller.getRunningCount()).isZero();
    for (int index = 0; index < workerCount; index++) {
      assertThat(wideGate.acquire(DEFAULT).isGranted()).isTrue();
    }
    RequestContext surplus = DEFAULT.withDeadline(Deadline.after(Duration.ofMillis(50)));
    assertThat(wideGate.acquire(surplus).isGranted()).isFalse();
  }

  private Thread startWaiter(RequestContext context) throws InterruptedException {
    int index = waiters.size();
    FutureTask<Boolean> waiter =
        new FutureTask<>(
            () -> {
              try (Permit permit = gate.acquire(context)) {
                startOrder.add(index);
                return permit.isGranted();
              }
            });
    waiters.add(waiter);
    Thread thread = new Thread(waiter);
    thread.start();
    Threads.waitUntil(() -> thread.getState() == Thread.State.TIMED_WAITING);
    return thread;
  }
}
