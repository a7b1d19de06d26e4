package dev.marisol.testbed.load;

import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.Queued;
import dev.marisol.testbed.scenario.Journey;
import dev.marisol.testbed.scenario.Population;
import org.jspecify.annotations.Nullable;

/**
 * What the requests of a population are, for the chain or for a user's service. {@link
 * JourneyEngine} decides when they are sent. Confined to one loop.
 */
public interface JourneyScript {
  /** What a rider does after an answer. */
  enum Continuation {
    /** Waits for the step's think time, and then sends the journey's next request. */
    ADVANCE,

    /** Ends the journey, since the answer leaves nothing to buy. It is not lost. */
    STOP
  }

  /** The values of one journey, such as its cookies. One without any can be shared. */
  interface Session {
    /**
     * Returns the next request.
     *
     * @param step null in a population without a journey, where {@code request} gives the kind
     * @param request has the journey's key, and a new request id in each call
     */
    Message createRequest(Journey.@Nullable Step step, Arrival request);

    /** Receives the answer to the last request. It is not called for a request that failed. */
    Continuation onAnswer(Message reply);
  }

  /** Returns the anonymous request of a scenario without populations. */
  Message createRequest(Arrival arrival);

  /** Returns {@code request} as one attempt sends it, with the latest ticket of the journey. */
  Message addIdentity(Message request, long clientId, @Nullable String ticket);

  /** Returns the ticket and the wait if {@code reply} comes from a waiting room. */
  default @Nullable Queued findTicket(Message reply) {
    return reply instanceof Queued queued ? queued : null;
  }

  /**
   * Begins a journey, or the single request of a population without one.
   *
   * @param clientId positive, and distinct from those of every other population
   */
  Session openSession(Population population, long clientId);

  /**
   * Returns whether a journey can begin at any step. If so, the journeys that would be in progress
   * at time zero begin there. If not, their earlier requests are really sent, before the run.
   */
  boolean canSkipSteps();
}
