package dev.marisol.testbed.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.testing.Seeds;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@link RandomFaultsMain} replays one seed or runs more. */
@SlowSimulation
class ChainRandomFaultsTest {
  private static final int SEED_COUNT = 200;

  @TempDir Path outputDirectory;

  @Test
  void keepsPromisesWithControlsOffAndOn() {
    assertThat(
            RandomFaultsMain.findFailures(
                Seeds.findFirstSeed().orElse(0), Seeds.getSeedCount(SEED_COUNT), outputDirectory))
        .isEmpty();
  }
}
