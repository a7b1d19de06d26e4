package dev.marisol.testbed.load;

import dev.marisol.checker.history.JourneyEnd;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.history.RiderHistoryWriter;
import dev.marisol.checker.history.Sender;
import dev.marisol.controls.Timer;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.Queued;
import dev.marisol.testbed.load.JourneyScript.Continuation;
import dev.marisol.testbed.scenario.Population;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes each rider of a population from one request to the next: through think times, refreshes and
 * the waiting room. A population without a journey has journeys of one request, which are not
 * recorded as such. No rider affects another. Times count from the origin of the period. Confined
 * to one loop.
 */
final class JourneyEngine {
  /** Sends a request, with its retries. */
  interface RequestSender {
    void sendRequest(int population, Arrival request, Message message, RequestObserver observer);
  }

  private final EventLoop loop;
  private final List<PopulationDraws> populations;
  private final RiderSchedule schedule;
  private final JourneyScript script;
  private final RequestSender sender;
  private final RiderHistoryWriter history;
  private final long originNanos;
  private final Runnable sendTask = this::sendDueRequests;
  private @Nullable Timer timer;

  /** When {@link #sendTask} runs next. */
  private long wakeNanos = Long.MAX_VALUE;

  private long endNanos = Long.MAX_VALUE;
  private long measuredEndNanos = Long.MAX_VALUE;

  /** By population, the journeys that started before {@link #measuredEndNanos} and are open. */
  private final int[] openMeasuredCounts;

  /** By population. */
  private final FinalJourneySample[] samples;

  JourneyEngine(
      EventLoop loop,
      PeriodArrivals arrivals,
      JourneyScript script,
      RequestSender sender,
      RiderHistoryWriter history,
      long originNanos) {
    this.loop = loop;
    populations = arrivals.populations();
    schedule = arrivals.schedule();
    openMeasuredCounts = arrivals.resumedCounts().stream().mapToInt(Integer::intValue).toArray();
    samples =
        populations.stream()
            .map(draws -> new FinalJourneySample(draws.countRequests()))
            .toArray(FinalJourneySample[]::new);
    this.script = script;
    this.sender = sender;
    this.history = history;
    this.originNanos = originNanos;
  }

  /** Starts to send the requests of the journeys that are in progress at time zero. */
  void start() {
    scheduleWakeUp();
  }

  /** Sends the first request of a journey, which is due. */
  void startJourney(int population, Arrival start) {
    RiderState rider = populations.get(population).createRider(start);
    rider.isUnmeasured = start.timeNanos() >= measuredEndNanos;
    openMeasuredCounts[population] += rider.isUnmeasured ? 0 : 1;
    sendRequest(rider);
  }

  /** Ends the measured period {@code durationNanos} after the origin. Journeys go on starting. */
  void endMeasurementAfter(long durationNanos) {
    measuredEndNanos = durationNanos;
    Arrays.stream(samples).forEach(sample -> sample.endMeasurementAfter(durationNanos));
  }

  /**
   * Returns whether a journey of the measured period is open.
   *
   * @param acceptsSample whether to leave out each population with a conclusive final sample
   */
  boolean hasUndecidedJourneys(boolean acceptsSample) {
    return IntStream.range(0, samples.length)
        .anyMatch(
            index ->
                openMeasuredCounts[index] > 0 && !(acceptsSample && samples[index].isConclusive()));
  }

  /** Sends no request that is due {@code durationNanos} after the origin, or later. */
  void stopAfter(long durationNanos) {
    endNanos = durationNanos;
  }

  /** Returns whether a request that is due before the end may not have been sent yet. */
  boolean hasUnsentRequests() {
    return schedule.getEarliestDueNanos() < endNanos;
  }

  /** Records the end of every unfinished journey. No request may be open. */
  void cutOffJourneys(JourneyEnd reason) {
    synchronized (history) {
      long nowNanos = loop.nanoTime() - originNanos;
      schedule.removeAllRiders(rider -> endJourney(rider, reason, nowNanos));
    }
  }

  private void sendDueRequests() {
    timer = null;
    // No rider that is added during the batch sets a timer.
    wakeNanos = Long.MIN_VALUE;
    long nowNanos = Math.min(loop.nanoTime() - originNanos, endNanos - 1);
    for (int batchSize = 0; batchSize < OpenLoopSender.MAX_BATCH_SIZE; batchSize++) {
      RiderState rider = schedule.pollDueRider(nowNanos);
      if (rider == null) {
        wakeNanos = Long.MAX_VALUE;
        scheduleWakeUp();
        return;
      }
      sendRequest(rider);
    }
    loop.executeAfterPoll(sendTask);
  }

  private void scheduleWakeUp() {
    long dueNanos = schedule.getEarliestDueNanos();
    if (dueNanos < wakeNanos && dueNanos < endNanos) {
      if (timer != null) {
        timer.cancel();
      }
      wakeNanos = dueNanos;
      timer = loop.schedule(Math.max(0, originNanos + dueNanos - loop.nanoTime()), sendTask);
    }
  }

  private void sendRequest(RiderState rider) {
    PopulationDraws draws = getDraws(rider);
    Population population = draws.getPopulation();
    long clientId = draws.drawClientId(rider);
    JourneyScript.Session session = rider.session;
    if (session == null) {
      session = script.openSession(population, clientId);
      rider.session = session;
    }
    if (!rider.hasStartRecord && rider.dueNanos >= 0 && population.journey() != null) {
      rider.hasStartRecord = true;
      synchronized (history) {
        history.writeJourneyStart(
            rider.journeyId, population.index(), rider.dueNanos, rider.requestIndex);
      }
    }
    Arrival request = draws.createRequest(rider);
    rider.sentCount++;
    sender.sendRequest(
        population.index(),
        request,
        session.createRequest(draws.findStep(rider), request),
        new OpenStep(rider, session, clientId, request.requestId()));
  }

  private void scheduleRequest(RiderState rider, long nowNanos, long delayNanos) {
    if (rider.sentCount == PopulationDraws.MAX_SENT_COUNT) {
      endJourney(rider, JourneyEnd.GAVE_UP, nowNanos);
      return;
    }
    rider.dueNanos = nowNanos + delayNanos;
    schedule.addRider(rider);
    scheduleWakeUp();
  }

  private void advanceJourney(RiderState rider, boolean isSoldOut, long nowNanos) {
    PopulationDraws draws = getDraws(rider);
    if (isSoldOut) {
      endJourney(rider, JourneyEnd.SOLD_OUT, nowNanos);
    } else if (rider.requestIndex == draws.countRequests() - 1) {
      endJourney(rider, JourneyEnd.FINISHED, nowNanos);
    } else {
      long thinkTimeNanos = draws.drawThinkTimeNanos(rider);
      rider.requestIndex++;
      rider.refreshCount = 0;
      rider.waitStartNanos = RiderState.NOT_WAITING;
      scheduleRequest(rider, nowNanos, thinkTimeNanos);
    }
  }

  private void refreshOrGiveUp(RiderState rider, long nowNanos) {
    PopulationDraws draws = getDraws(rider);
    if (rider.refreshCount == draws.getPopulation().refreshCount()) {
      endJourney(rider, JourneyEnd.GAVE_UP, nowNanos);
    } else {
      rider.refreshCount++;
      scheduleRequest(rider, nowNanos, draws.drawRefreshDelayNanos(rider));
    }
  }

  private void waitOrGiveUp(RiderState rider, Queued queued, long nowNanos) {
    rider.ticket = queued.ticket();
    rider.gateway = getDraws(rider).drawGatewayAfterWait(rider);
    if (rider.waitStartNanos == RiderState.NOT_WAITING) {
      rider.waitStartNanos = nowNanos;
    }
    long remainingNanos =
        rider.waitStartNanos + getDraws(rider).getPopulation().maxWait().toNanos() - nowNanos;
    if (queued.retryAfterNanos() > remainingNanos) {
      endJourney(rider, JourneyEnd.GAVE_UP, nowNanos);
    } else {
      scheduleRequest(rider, nowNanos, queued.retryAfterNanos());
    }
  }

  private void endJourney(RiderState rider, JourneyEnd reason, long nowNanos) {
    openMeasuredCounts[PopulationDraws.getPopulationIndex(rider.journeyId)] -=
        rider.isUnmeasured ? 0 : 1;
    if (rider.hasStartRecord) {
      history.writeJourneyEnd(rider.journeyId, nowNanos, reason);
    }
  }

  private PopulationDraws getDraws(RiderState rider) {
    return populations.get(PopulationDraws.getPopulationIndex(rider.journeyId));
  }

  /** One request. Its hedges may end after the rider has gone on, so it copies what they need. */
  private final class OpenStep implements RequestObserver {
    private final RiderState rider;
    private final JourneyScript.Session session;
    private final long clientId;
    private final long requestId;
    private final int stepIndex;
    private final boolean isAfterOrigin;
    private final boolean isDependent;
    private final long recordedJourneyId;
    private final @Nullable String ticket;

    /** Null until an attempt is answered. */
    private @Nullable Continuation continuation;

    private @Nullable Queued queued;

    OpenStep(RiderState rider, JourneyScript.Session session, long clientId, long requestId) {
      this.rider = rider;
      this.session = session;
      this.clientId = clientId;
      this.requestId = requestId;
      stepIndex = getDraws(rider).getStepIndex(rider);
      isAfterOrigin = rider.dueNanos >= 0;
      recordedJourneyId = rider.hasStartRecord ? rider.journeyId : Sender.NO_JOURNEY;
      isDependent = rider.sentCount > 1;
      ticket = rider.ticket;
    }

    @Override
    public Message prepareAttempt(Message request, int attemptIndex) {
      PopulationDraws draws = getDraws(rider);
      return script.addIdentity(
          request,
          draws.getPopulation().identity() == Population.Identity.STABLE
              ? clientId
              : draws.drawRotatingClientId(requestId, attemptIndex),
          ticket);
    }

    @Override
    public boolean onAttemptEnded(Outcome outcome, @Nullable Message reply) {
      Population population = getDraws(rider).getPopulation();
      if (continuation == null && reply != null && outcome.isAnswer()) {
        continuation = session.onAnswer(reply);
      }
      Queued received =
          reply == null || population.maxWait().isZero() ? null : script.findTicket(reply);
      if (received != null) {
        queued = received;
      }
      if (isAfterOrigin) {
        history.writeSender(
            new Sender(
                population.index(),
                recordedJourneyId,
                stepIndex,
                /* auxiliary= */ false,
                received != null,
                isDependent));
      }
      return received != null;
    }

    @Override
    public void onRequestDecided(long nowNanos) {
      FinalJourneySample sample = samples[PopulationDraws.getPopulationIndex(rider.journeyId)];
      if (continuation != null) {
        sample.addAnswer(nowNanos, rider.requestIndex);
        advanceJourney(rider, continuation == Continuation.STOP, nowNanos);
      } else if (queued != null) {
        sample.addTicket(nowNanos);
        waitOrGiveUp(rider, queued, nowNanos);
      } else {
        sample.addFailure(nowNanos);
        refreshOrGiveUp(rider, nowNanos);
      }
    }
  }
}
