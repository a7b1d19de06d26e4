package dev.marisol.testbed.scenario;

import dev.marisol.services.settings.CostModel;
import dev.marisol.services.settings.ServiceTimeDistribution;
import java.util.List;
import java.util.Map;

/** Reads {@code store.distribution} and the store's costs. */
final class CostModelReader {
  private static final double MAX_COST = 1000;

  private CostModelReader() {}

  static CostModel readCosts(Field store) {
    return new CostModel(
        readDistribution(store.get("distribution")),
        store.get("booking_cost").readDouble(0.001, MAX_COST),
        store.get("refusal_cost").readDouble(0, MAX_COST),
        store.get("poll_cost").readDouble(0, MAX_COST));
  }

  /** Reads a type's name, or a mapping of the type and its parameters. */
  private static ServiceTimeDistribution readDistribution(Field field) {
    boolean isMapping = field.value() instanceof Value.Mapping;
    ServiceTimeDistribution.Type type =
        (isMapping ? field.get("type") : field).readEnum(ServiceTimeDistribution.Type.class);
    Field keys =
        isMapping
            ? field
            : new Field(field.path(), new Value.Mapping(field.value().origin(), Map.of()));
    return switch (type) {
      case UNIFORM, EXPONENTIAL -> {
        keys.rejectUnknownKeys(List.of("type"));
        yield new ServiceTimeDistribution(type, 0, 0, 1);
      }
      case LOGNORMAL -> {
        keys.rejectUnknownKeys(List.of("type", "sigma"));
        yield new ServiceTimeDistribution(type, keys.get("sigma").readDouble(0, 3), 0, 1);
      }
      case BIMODAL -> {
        keys.rejectUnknownKeys(List.of("type", "share", "factor"));
        yield new ServiceTimeDistribution(
            type,
            0,
            keys.get("share").readDouble(0, 1),
            keys.get("factor").readDouble(1, MAX_COST));
      }
    };
  }
}
