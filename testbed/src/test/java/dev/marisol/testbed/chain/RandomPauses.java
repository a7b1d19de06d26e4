package dev.marisol.testbed.chain;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.runtime.simulated.SimulatedNode;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.testbed.simulation.SimulationHooks;
import java.util.SplittableRandom;

/** Pauses random nodes between two clock readings of one task, as SIGSTOP or a collector can. */
record RandomPauses(long seed, int nodeCount) implements SimulationHooks {
  private static final int PAUSE_COUNT = 200;
  private static final int MAX_READING_NUMBER = 64;

  @Override
  public void onMeasuredPeriodStart(SimulatedWorld world) {
    SplittableRandom random = new SplittableRandom(~seed);
    for (int index = 0; index < PAUSE_COUNT; index++) {
      SimulatedNode node = world.getNode(random.nextInt(nodeCount));
      int readingNumber = 1 + random.nextInt(MAX_READING_NUMBER);
      long durationNanos =
          MILLISECONDS.toNanos(random.nextInt(10, random.nextInt(20) == 0 ? 2500 : 200));
      world
          .getLoop()
          .schedule(
              MILLISECONDS.toNanos(random.nextInt(8000)),
              () -> node.pauseBeforeReading(readingNumber, durationNanos));
    }
  }
}
