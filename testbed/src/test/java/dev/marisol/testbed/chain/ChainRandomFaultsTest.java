package dev.marisol.testbed.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.testing.Seeds;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Path;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@link RandomFaultsMain} replays one seed or runs more. */
@SlowSimulation
class ChainRandomFaultsTest {
  private static final int SEED_COUNT = 200;

  @TempDir Path outputDirectory;

  @Test
  void keepsPromisesWithControlsOffAndOn() {
    long firstSeed = Seeds.findFirstSeed().orElse(0);
    long seedCount = Seeds.getSeedCount(SEED_COUNT);
    // A parallel stream uses its caller's pool, and JUnit's has only an eighth of the cores.
    ForkJoinPool pool = new ForkJoinPool(Runtime.getRuntime().availableProcessors() / 3 + 1);
    try {
      assertThat(
              pool.submit(
                      () -> RandomFaultsMain.findFailures(firstSeed, seedCount, outputDirectory))
                  .join())
          .isEmpty();
    } finally {
      pool.shutdown();
    }
  }
}
