package dev.marisol.testbed.simulation;

import dev.marisol.checker.events.ChainModel;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import dev.marisol.testbed.phase.ChainModels;
import dev.marisol.testbed.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;

/** The CPU that a simulated node pays for an answer, however well it batches its work. */
record LeastCpuCosts(Scenario scenario, ControlSet controls, CpuCosts costs) {
  ChainModel.CpuCosts describeTier(Tier tier) {
    return ChainModels.describeCpu(
        scenario,
        tier,
        sumNanos(tier, /* isBooking= */ false),
        sumNanos(tier, /* isBooking= */ true));
  }

  private long sumNanos(Tier tier, boolean isBooking) {
    TierCosts tierCosts = TierCosts.create(scenario, tier, costs);
    return listWork(tier, isBooking).stream()
        .mapToLong(work -> (long) tierCosts.getNanos(work))
        .sum();
  }

  private List<Work> listWork(Tier tier, boolean isBooking) {
    if (tier == Tier.STORE) {
      return List.of(Work.REQUEST, isBooking ? Work.STORE_BOOKING : Work.STORE_READ);
    }
    if (tier != Tier.GATEWAY) {
      return List.of(Work.REQUEST, Work.ANSWER);
    }
    List<Work> work = new ArrayList<>(List.of(Work.RIDER_REQUEST, Work.RIDER_ANSWER));
    if (isBooking || !ChainModels.hasGatewayCaches(scenario, controls)) {
      work.addAll(List.of(Work.CALL, Work.CALL));
    }
    if (scenario.rider().protocol() == Scenario.Rider.Protocol.HTTP1) {
      work.add(Work.HTTP1_REQUEST);
    }
    return work;
  }
}
