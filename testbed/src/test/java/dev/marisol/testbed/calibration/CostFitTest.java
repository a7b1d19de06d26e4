package dev.marisol.testbed.calibration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.marisol.services.settings.Tier;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.simulation.CpuCosts;
import dev.marisol.testbed.simulation.Work;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CostFitTest {
  @Test
  void findsTheCostsThatProducedTheObservations() {
    SplittableRandom random = new SplittableRandom(1);
    Map<Work, Double> nanos = new EnumMap<>(CpuCosts.SHIPPED.nanos());
    nanos.replaceAll((work, shipped) -> shipped * random.nextDouble(0.5, 2));
    CpuCosts expected = new CpuCosts(CpuCosts.FORMAT_VERSION, nanos, 0.4);
    List<Observation> observations = new ArrayList<>();
    for (int index = 0; index < 150; index++) {
      Map<Work, Double> rates = new EnumMap<>(Work.class);
      for (int count = 0; count < 3; count++) {
        Work work = List.of(Work.values()).get(random.nextInt(nanos.size()));
        rates.put(work, random.nextDouble(1e7, 1e8) / nanos.get(work));
      }
      boolean isOptimized = random.nextBoolean();
      double cores = new Observation("", Tier.CACHE, isOptimized, rates, 0).predictCores(expected);
      observations.add(new Observation("", Tier.CACHE, isOptimized, rates, cores));
    }

    CpuCosts fitted = CostFit.fitCosts(observations, CpuCosts.SHIPPED);

    nanos.forEach(
        (work, cost) -> assertThat(fitted.nanos().get(work)).isCloseTo(cost, withinPercentage(5)));
    assertThat(fitted.optimizedFactor()).isCloseTo(0.4, withinPercentage(5));
  }

  @Test
  void noWorkloadIsProlongedForARelapseOrForRareBookings() throws Exception {
    assertThat(Calibration.listWorkloads())
        .allSatisfy(
            workload -> {
              Scenario scenario = workload.scenario();
              assertThat(scenario.getMeasuredDuration(scenario.getTriggerEnd()))
                  .as(workload.directoryName())
                  .isLessThanOrEqualTo(Duration.ofSeconds(26));
            });
  }

  @Test
  void noWorkloadLimitsTheCpuThatItMeasures() throws Exception {
    assertThat(Calibration.listWorkloads())
        .isNotEmpty()
        .allMatch(workload -> workload.scenario().cpuLimits().isEmpty());
  }
}
