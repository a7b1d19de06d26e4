package dev.marisol.controls.client;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Scheduler;
import dev.marisol.controls.routing.EndpointSelector;
import dev.marisol.controls.routing.Health;
import dev.marisol.controls.routing.Route;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Sends each attempt to the replica that an {@link EndpointSelector} chooses, and tells the
 * selector how it ended. Thread-safe if its replicas are.
 *
 * @param <Q> the type of the requests
 * @param <R> the type of the replies
 */
public final class LoadBalancer<Q, R> implements Client<Q, R> {
  /** Gives requests with the same key the same replica. */
  public interface Affinity<Q> {
    /** Returns the index of the replica that {@code request} prefers. */
    int getHomeIndex(Q request);

    /** Returns a second, independent hash of its key, which orders the other replicas. */
    int getSubstituteHash(Q request);
  }

  private final List<? extends Client<Q, R>> replicas;
  private final EndpointSelector selector;
  private final Affinity<Q> affinity;
  private final Protocol<R> protocol;
  private final Scheduler scheduler;

  /**
   * Creates a balancer.
   *
   * @param selector has the same indexes as {@code replicas}
   */
  public LoadBalancer(
      List<? extends Client<Q, R>> replicas,
      EndpointSelector selector,
      Affinity<Q> affinity,
      Protocol<R> protocol,
      Scheduler scheduler) {
    this.replicas = List.copyOf(replicas);
    this.selector = selector;
    this.affinity = affinity;
    this.protocol = protocol;
    this.scheduler = scheduler;
  }

  @Override
  public void sendCall(Call<Q> call, ReplyListener<R> listener) {
    int index = selectReplica(call.request(), call.route(), call.context().isRetry());
    if (index == EndpointSelector.NO_ENDPOINT) {
      scheduler.schedule(0, () -> listener.onReply(protocol.createRefusal(Outcome.NOT_FORWARDED)));
      return;
    }
    replicas
        .get(index)
        .sendCall(
            call,
            listener.interceptReply(
                reply -> listener.onReply(recordReply(index, reply, call.context()))));
  }

  /** A demoted request is shed from a short queue, which says nothing against the replica. */
  private R recordReply(int index, R reply, RequestContext context) {
    return context.priority().isDemoted() && protocol.classifyReply(reply) == Outcome.SHED
        ? reply
        : recordReply(index, reply, context.isRetry());
  }

  /**
   * Returns the index of the replica for the next attempt and adds it to {@code route}, or returns
   * {@link EndpointSelector#NO_ENDPOINT}. With {@link #recordReply}, it lets a caller that keeps
   * the state of its attempts itself send them without {@link #sendCall}.
   */
  public int selectReplica(Q request, Route route, boolean isRetry) {
    return selector.selectEndpoint(
        selector.usesHome() ? affinity.getHomeIndex(request) : 0,
        affinity.getSubstituteHash(request),
        route,
        isRetry);
  }

  /**
   * Notes the reply of the replica at {@code index}, and returns the reply to pass on. A shed
   * becomes a failure if another replica has room for the retry.
   */
  public R recordReply(int index, R reply, boolean isRetry) {
    Outcome outcome = protocol.classifyReply(reply);
    if (outcome == Outcome.ANSWERED) {
      selector.recordAnswer(index);
    } else if (outcome != Outcome.SHED) {
      selector.recordFailure(index);
    } else if (selector.hasShorterQueue(index)) {
      // Retries are shed while first attempts still fit, and those would all move to a neighbour.
      if (!isRetry) {
        selector.recordFailure(index);
      }
      return protocol.createRefusal(Outcome.FAILED);
    }
    return reply;
  }

  @Override
  public Health getHealth() {
    Health best = Health.DOWN;
    for (Client<Q, R> replica : replicas) {
      Health health = replica.getHealth();
      // Replicas that go silent together become suspect one by one, and are no use to a hedge.
      if (health == Health.HEALTHY && !replica.isSilent()) {
        return health;
      }
      best = health == Health.DOWN ? best : Health.SUSPECT;
    }
    return best;
  }

  @Override
  public long getRoundTripNanos() {
    return findMinimum(Client::getRoundTripNanos);
  }

  @Override
  public long getBacklogNanos() {
    return findMinimum(Client::getBacklogNanos);
  }

  private long findMinimum(ToLongFunction<Client<Q, R>> measure) {
    return replicas.stream()
        .filter(replica -> replica.getHealth() == Health.HEALTHY)
        .mapToLong(measure)
        .min()
        .orElse(0);
  }
}
