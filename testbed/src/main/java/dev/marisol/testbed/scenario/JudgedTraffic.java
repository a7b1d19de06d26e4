package dev.marisol.testbed.scenario;

import dev.marisol.checker.verdict.RecoveryCheck;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.DoubleStream;

/**
 * The traffic on which a verdict depends: what the riders who are not unwelcome send in a healthy
 * run. Each share is of the workload's whole rate.
 */
public final class JudgedTraffic {
  private JudgedTraffic() {}

  /** Returns the populations that send requests and are not unwelcome. */
  public static List<Population> listPopulations(Scenario scenario) {
    return scenario.workload().populations().stream()
        .filter(population -> population.share() > 0 && !population.unwelcome())
        .toList();
  }

  /** Returns the shares above 0 of a service's requests, or of the chain's reads and bookings. */
  public static Map<String, Double> computeKindShares(Scenario scenario) {
    Map<String, Double> shares = new TreeMap<>();
    if (scenario.workload().populations().isEmpty()) {
      addSingleRequests(shares, scenario, 1, scenario.workload().bookingShare());
    }
    for (Population population : listPopulations(scenario)) {
      Journey journey = population.journey();
      if (journey == null || scenario.service() == null) {
        addSingleRequests(shares, scenario, population.share(), population.bookingShare());
      } else {
        for (Journey.Step step : journey.listRequests()) {
          shares.merge(step.request(), population.share() / journey.countRequests(), Double::sum);
        }
      }
    }
    shares.values().removeIf(share -> share <= 0);
    return shares;
  }

  /**
   * Returns the share of each series that needs a sample: each kind, and each population's starts.
   */
  static DoubleStream streamSampleShares(Scenario scenario) {
    return DoubleStream.concat(
        computeKindShares(scenario).values().stream().mapToDouble(Double::doubleValue),
        listPopulations(scenario).stream()
            .mapToDouble(population -> population.share() / population.countRequestsPerStart()));
  }

  private static void addSingleRequests(
      Map<String, Double> shares, Scenario scenario, double share, double bookingShare) {
    ServiceSpec service = scenario.service();
    if (service == null) {
      shares.merge(RecoveryCheck.READS, share * (1 - bookingShare), Double::sum);
      shares.merge(RecoveryCheck.BOOKINGS, share * bookingShare, Double::sum);
      return;
    }
    double totalShare = service.sumShares(true) + service.sumShares(false);
    for (ServiceSpec.RequestSpec request : service.requests()) {
      shares.merge(request.name(), share * request.share() / totalShare, Double::sum);
    }
  }
}
