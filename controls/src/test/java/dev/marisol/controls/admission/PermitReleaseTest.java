package dev.marisol.controls.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.ManualClock;
import dev.marisol.controls.Mode;
import dev.marisol.controls.NanoClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.Threads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PermitReleaseTest {
  private enum State {
    WAITING,
    RUNNING,
    RELEASED
  }

  @Property(tries = 200, seed = "1")
  void countsMatchAModelAfterEveryOperation(@ForAll long seed, @ForAll boolean isShort) {
    Random random = new Random(seed);
    ManualClock clock = new ManualClock();
    AdmissionController controller = createController(clock, isShort ? 1_000 : 1_000_000);
    List<Permit> permits = new ArrayList<>();
    List<State> states = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      if (permits.isEmpty() || random.nextInt(4) == 0) {
        permits.add(controller.acquire(pickPriority(random), Deadline.NONE));
        states.add(State.WAITING);
      }
      int index = Math.max(0, permits.size() - 1 - random.nextInt(4));
      if (applyOperation(permits.get(index), random)) {
        states.set(index, State.RELEASED);
      } else if (states.get(index) == State.WAITING) {
        states.set(index, State.RUNNING);
      }

      assertThat(controller.getWaitingCount())
          .isEqualTo(Collections.frequency(states, State.WAITING));
      assertThat(controller.getRunningCount())
          .isEqualTo(Collections.frequency(states, State.RUNNING));
    }
    assertThat(controller.getAdmittedCount()).isEqualTo(permits.size() + 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_000, 1_000_000})
  void threadsRacingOnTheSamePermitsLeakNone(long serviceNanos) throws Exception {
    // Every clock read advances it, so that each sample stays near serviceNanos.
    ManualClock clock = new ManualClock();
    AdmissionController controller =
        createController(
            () -> {
              clock.advance(Duration.ofNanos(serviceNanos / 4));
              return clock.nanoTime();
            },
            0);
    AtomicReferenceArray<Permit> shared = new AtomicReferenceArray<>(4);
    LongAdder grantedCount = new LongAdder();

    Threads.runConcurrently(
        8,
        random -> {
          for (int step = 0; step < 50_000; step++) {
            Permit permit = controller.acquire(pickPriority(random), Deadline.NONE);
            grantedCount.increment();
            Permit other = shared.getAndSet(random.nextInt(shared.length()), permit);
            if (other != null) {
              applyOperation(other, random);
            }
            applyOperation(permit, random);
            permit.close();
          }
        });

    assertThat(controller.getAdmittedCount()).isEqualTo(grantedCount.sum() + 1);
    // A count that had gone negative would also read as 0, but would hide this permit.
    try (Permit permit = controller.acquire(Priority.NORMAL, Deadline.NONE)) {
      assertThat(controller.getWaitingCount()).isEqualTo(1);
      permit.start();
      assertThat(controller.getRunningCount()).isEqualTo(1);
    }
  }

  /** Returns whether the operation released the permit. */
  private static boolean applyOperation(Permit permit, Random random) {
    int operation = random.nextInt(4);
    switch (operation) {
      case 0 -> permit.close();
      case 1 -> permit.discard();
      default -> permit.start();
    }
    return operation < 2;
  }

  private static Priority pickPriority(Random random) {
    return random.nextBoolean() ? Priority.NORMAL : Priority.CRITICAL;
  }

  private static AdmissionController createController(NanoClock clock, long firstSampleNanos) {
    AdmissionController controller = new AdmissionController(QueueDelayLimit.DEFAULT, clock);
    controller.setMode(Mode.OBSERVE_ONLY);
    try (Permit permit = controller.acquire(Priority.NORMAL, Deadline.NONE)) {
      permit.start();
      if (clock instanceof ManualClock manualClock) {
        manualClock.advance(Duration.ofNanos(firstSampleNanos));
      }
    }
    return controller;
  }
}
