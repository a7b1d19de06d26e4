package dev.marisol.testbed.load;

import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.Queued;
import dev.marisol.testbed.scenario.Journey;
import dev.marisol.testbed.scenario.Population;
import dev.marisol.testbed.scenario.ServiceSpec;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Turns arrivals into requests to a user's service. An arrival that is a booking is critical. */
final class ServiceRequestFactory implements JourneyScript {
  /** The least recently seen client beyond this many has to log in again. */
  private static final int MAX_CLIENT_COUNT = 20_000;

  /** Shared by the event loops of this process, so that their ids differ. */
  private static final AtomicLong LAST_SEQUENCE_NUMBER = new AtomicLong();

  private final ServiceSpec service;
  private final List<RequestTemplate> templates;
  private final LongSupplier idSupplier;
  private final ServiceSession.Context sessionContext;
  private final Long2ObjectLinkedOpenHashMap<ServiceSession.Client> clientsById =
      new Long2ObjectLinkedOpenHashMap<>();

  /** The ids of each generator have their own remainder modulo the number of generators. */
  ServiceRequestFactory(ServiceSpec service, KeyPartition partition, LongSupplier nanoClock) {
    this.service = service;
    templates = RequestTemplate.createAll(service);
    int generatorCount = partition.generatorCount();
    LAST_SEQUENCE_NUMBER.accumulateAndGet(
        RequestTemplate.createFirstId() / generatorCount, Math::max);
    idSupplier =
        () -> LAST_SEQUENCE_NUMBER.incrementAndGet() * generatorCount + partition.generatorIndex();
    sessionContext = ServiceSession.Context.create(service, templates, idSupplier, nanoClock);
  }

  @Override
  public ServiceRequest createRequest(Arrival arrival) {
    return selectTemplate(arrival).createRequest(arrival.key(), idSupplier.getAsLong());
  }

  @Override
  public Session openSession(Population population, long clientId) {
    ServiceSession session =
        population.identity() == Population.Identity.STABLE
            ? new ServiceSession(sessionContext, findClient(clientId))
            : new ServiceSession(sessionContext);
    return new Session() {
      @Override
      public Message createRequest(Journey.@Nullable Step step, Arrival request) {
        RequestTemplate template =
            step == null
                ? selectTemplate(request)
                : templates.get(service.findRequestIndex(step.request()));
        return session.startStep(template, request.key());
      }

      @Override
      public Continuation onAnswer(Message reply) {
        return session.finishStep((ServiceReply) reply);
      }
    };
  }

  private ServiceSession.Client findClient(long clientId) {
    ServiceSession.Client client = clientsById.getAndMoveToLast(clientId);
    if (client == null) {
      client = new ServiceSession.Client();
      clientsById.put(clientId, client);
      if (clientsById.size() > MAX_CLIENT_COUNT) {
        clientsById.removeFirst();
      }
    }
    return client;
  }

  @Override
  public Message addIdentity(Message request, long clientId, @Nullable String ticket) {
    return new ServiceStep.Attempt((ServiceStep) request, clientId, ticket);
  }

  @Override
  public @Nullable Queued findTicket(Message reply) {
    return ((ServiceReply) reply).details().queued();
  }

  /** A later step may need the values and the cookies of an earlier one. */
  @Override
  public boolean canSkipSteps() {
    return false;
  }

  /** Returns the kind of a request that this class has created. */
  static ServiceSpec.RequestSpec getKind(Message request) {
    return request instanceof ServiceStep step ? step.getKind() : ((ServiceRequest) request).kind();
  }

  /** Draws a kind by its share, among the critical ones or among the others. */
  private RequestTemplate selectTemplate(Arrival arrival) {
    double remainingShare =
        new SplittableRandom(arrival.timeNanos()).nextDouble(service.sumShares(arrival.booking()));
    int selected = 0;
    for (int index = 0; index < service.requests().size(); index++) {
      ServiceSpec.RequestSpec kind = service.requests().get(index);
      if (kind.critical() == arrival.booking() && kind.share() > 0 && remainingShare >= 0) {
        selected = index;
        remainingShare -= kind.share();
      }
    }
    return templates.get(selected);
  }
}
