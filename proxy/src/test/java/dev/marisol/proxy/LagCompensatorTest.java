package dev.marisol.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.admission.Permit;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class LagCompensatorTest {
  private final Queue<Runnable> timers = new ArrayDeque<>();
  private final LagCompensator compensator =
      new LagCompensator((task, delayNanos) -> timers.add(task));
  private final List<String> calls = new ArrayList<>();
  private final Permit permit =
      (Permit)
          Proxy.newProxyInstance(
              Permit.class.getClassLoader(),
              new Class<?>[] {Permit.class},
              (proxy, method, arguments) -> calls.add(method.getName()));

  @Test
  void resumesAfterThreeIterationsOfABusyLoop() {
    compensator.pausePermit(permit);
    for (int index = 0; index < 2; index++) {
      compensator.endIteration();
      timers.remove().run();
    }
    assertThat(calls).containsExactly("pause");

    compensator.endIteration();
    timers.remove().run();
    assertThat(calls).containsExactly("pause", "resume");
    assertThat(timers).isEmpty();
  }

  @Test
  void resumesOnceTheLoopIsIdle() {
    compensator.pausePermit(permit);
    compensator.endIteration();
    timers.remove().run();
    timers.remove().run();

    assertThat(calls).containsExactly("pause", "resume");
    assertThat(timers).isEmpty();
  }
}
