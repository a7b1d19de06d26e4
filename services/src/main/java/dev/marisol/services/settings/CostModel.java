package dev.marisol.services.settings;

/**
 * What work costs a stage. Each cost is a multiple of a read's service time. No control reads it.
 */
public record CostModel(
    ServiceTimeDistribution distribution, double bookingCost, double refusalCost, double pollCost) {
  public static final CostModel DEFAULT = new CostModel(ServiceTimeDistribution.UNIFORM, 1, 0, 0);

  public double getCost(Operation operation) {
    return switch (operation) {
      case READ -> 1;
      case BOOKING -> bookingCost;
      case REFUSAL -> refusalCost;
      case POLL -> pollCost;
    };
  }
}
