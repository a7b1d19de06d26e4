package dev.marisol.node.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SelfWarmUpTest {
  @ParameterizedTest
  @EnumSource(names = {"GATEWAY", "BOOKING", "CACHE"})
  void exercisesTheSuccessPath(Tier tier) {
    assertThat(SelfWarmUp.run(SmallChain.createSettings(ControlSet.OFF), tier, MINUTES.toNanos(1)))
        .isGreaterThan(1000);
  }

  @ParameterizedTest
  @EnumSource(names = {"GATEWAY", "BOOKING"})
  void endsEveryRequestOfTheBacklog(Tier tier) {
    var settings = SmallChain.createSettings(ControlSet.OFF);
    assertThat(SelfWarmUp.runOverload(settings, tier, MINUTES.toNanos(1))).isGreaterThan(1000);
  }

  /** A class that is first loaded by a fault discards the compiled request path. */
  @Test
  void loadsTheClassesOfDelayedLinks() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-verbose:class",
                "-cp",
                System.getProperty("java.class.path"),
                GatewayWarmUpMain.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(process.inputReader(UTF_8).lines().filter(line -> line.contains("NetworkFaults")))
        .anyMatch(line -> line.contains("NetworkFaults$DelayedSend"));
  }

  /** Runs a gateway's warm-up in a JVM that has loaded nothing else. */
  public static final class GatewayWarmUpMain {
    private GatewayWarmUpMain() {}

    public static void main(String[] arguments) {
      SelfWarmUp.runOverload(
          SmallChain.createSettings(ControlSet.OFF), Tier.GATEWAY, MINUTES.toNanos(1));
      System.exit(0);
    }
  }
}
