package dev.marisol.testbed.load;

import dev.marisol.testbed.scenario.ServiceSpec;
import java.util.List;
import java.util.SplittableRandom;

/** Turns arrivals into requests to a user's service. An arrival that is a booking is critical. */
final class ServiceRequestFactory {
  private final ServiceSpec service;
  private final List<RequestTemplate> templates;
  private final int generatorCount;
  private long lastId;

  /** The ids of each generator have their own remainder modulo the number of generators. */
  ServiceRequestFactory(ServiceSpec service, KeyPartition partition) {
    this.service = service;
    templates = RequestTemplate.createAll(service);
    generatorCount = partition.generatorCount();
    lastId =
        RequestTemplate.createFirstId() / generatorCount * generatorCount
            + partition.generatorIndex();
  }

  ServiceRequest createRequest(Arrival arrival) {
    lastId += generatorCount;
    return selectTemplate(arrival).createRequest(arrival.key(), lastId);
  }

  private RequestTemplate selectTemplate(Arrival arrival) {
    double remainingShare =
        new SplittableRandom(arrival.timeNanos()).nextDouble(service.sumShares(arrival.booking()));
    RequestTemplate selected = templates.get(0);
    for (RequestTemplate template : templates) {
      if (template.getSpec().critical() == arrival.booking() && remainingShare >= 0) {
        selected = template;
        remainingShare -= template.getSpec().share();
      }
    }
    return selected;
  }
}
