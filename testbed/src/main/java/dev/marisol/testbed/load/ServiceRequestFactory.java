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
    return templates.get(selectKind(service, arrival)).createRequest(arrival.key(), lastId);
  }

  /** Returns the index in {@code service.requests()} of the kind of {@code arrival}. */
  static int selectKind(ServiceSpec service, Arrival arrival) {
    double remainingShare =
        new SplittableRandom(arrival.timeNanos()).nextDouble(service.sumShares(arrival.booking()));
    int selected = 0;
    for (int index = 0; index < service.requests().size(); index++) {
      ServiceSpec.RequestSpec kind = service.requests().get(index);
      if (kind.critical() == arrival.booking() && remainingShare >= 0) {
        selected = index;
        remainingShare -= kind.share();
      }
    }
    return selected;
  }
}
