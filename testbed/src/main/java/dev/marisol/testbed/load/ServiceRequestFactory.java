package dev.marisol.testbed.load;

import dev.marisol.runtime.Message;
import dev.marisol.testbed.scenario.Journey;
import dev.marisol.testbed.scenario.Population;
import dev.marisol.testbed.scenario.ServiceSpec;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Turns arrivals into requests to a user's service. An arrival that is a booking is critical. */
final class ServiceRequestFactory implements JourneyScript, JourneyScript.Session {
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

  @Override
  public ServiceRequest createRequest(Arrival arrival) {
    return createRequest(null, arrival);
  }

  @Override
  public ServiceRequest createRequest(Journey.@Nullable Step step, Arrival request) {
    lastId += generatorCount;
    int kind =
        step == null
            ? selectKind(service, request)
            : service.requests().stream()
                .map(ServiceSpec.RequestSpec::name)
                .toList()
                .indexOf(step.request());
    return templates.get(kind).createRequest(request.key(), lastId);
  }

  @Override
  public Session openSession(Population population, long clientId) {
    return this;
  }

  @Override
  public Message addIdentity(Message request, long clientId, @Nullable String ticket) {
    return request;
  }

  @Override
  public Continuation onAnswer(Message reply) {
    return Continuation.ADVANCE;
  }

  @Override
  public boolean canSkipSteps() {
    return false;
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
