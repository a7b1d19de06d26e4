package dev.marisol.checker;

import dev.marisol.checker.bound.Arrivals;
import dev.marisol.checker.events.RunDescription.Population;
import dev.marisol.checker.events.RunDescription.Tier;
import dev.marisol.checker.exemption.FaultCoverage;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.HistoryFormatException;
import dev.marisol.checker.history.JourneyEnd;
import dev.marisol.checker.history.ReadBack;
import dev.marisol.checker.history.RiderHistoryReader;
import dev.marisol.checker.history.RiderHistoryVisitor;
import dev.marisol.checker.history.Sender;
import dev.marisol.checker.history.ServiceResponse;
import dev.marisol.checker.population.Populations;
import dev.marisol.checker.safety.SafetyChecks;
import dev.marisol.checker.summary.Mergeable;
import dev.marisol.checker.summary.Summaries;
import dev.marisol.checker.summary.SummaryMerger;
import dev.marisol.checker.traffic.BookingGaps;
import dev.marisol.checker.traffic.KeyCounts;
import dev.marisol.checker.traffic.KindTraffic;
import dev.marisol.checker.traffic.LossCounts;
import dev.marisol.checker.traffic.LossTimeline;
import dev.marisol.checker.traffic.RiderTraffic;
import dev.marisol.checker.traffic.ShardTraffic;
import dev.marisol.checker.traffic.Traffic;
import dev.marisol.checker.verdict.GeneratorHealth;
import dev.marisol.checker.verdict.RunEvents;
import dev.marisol.checker.verdict.ShedLatencyCheck;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Feeds one rider history to every check in one pass. Analyses of several files are added up. */
final class HistoryAnalysis implements RiderHistoryVisitor, Mergeable {
  final SafetyChecks safety;
  final ShedLatencyCheck shedLatency;
  final Traffic traffic;
  final LossCounts loss = new LossCounts();
  final KeyCounts keys = new KeyCounts();
  final BookingGaps bookingGaps;
  final GeneratorHealth generators;
  final ShardTraffic shards;
  final LossTimeline lossTimeline = new LossTimeline();
  final FaultCoverage faultCoverage;
  final @Nullable Arrivals arrivals;
  final List<KindTraffic> kinds;
  final Populations populations;

  /** All riders: {@link #traffic} and {@link #shards}. */
  final RiderTraffic all;

  /**
   * The riders that are not unwelcome, on whom the verdict depends. {@link #kinds} and {@link
   * #lossTimeline} count only them. Without an unwelcome population, this is {@link #all}.
   */
  final RiderTraffic welcome;

  /** Why the histories are incomplete. */
  final List<String> problems = new ArrayList<>();

  private final SafetyPasses safetyPasses;
  private final long riderTimeoutNanos;
  private final long tailStartNanos;
  private final int shardCount;
  private final int cacheCount;
  private final int bookingNodeCount;
  private final int gatewayCount;

  /** The first answer of each request that still has an open attempt. */
  private final Long2ObjectOpenHashMap<Attempt> earlyAnswers = new Long2ObjectOpenHashMap<>();

  private final boolean hasUnwelcomeRiders;

  /** The requests that arrived after the measured period and have had their last attempt. */
  private long tailRequestCount;

  /** The sender of the next attempt and its population; null in a run without populations. */
  private @Nullable Sender sender;

  private @Nullable Population population;

  /** Creates an analysis that checks {@code shed_latency} from {@code shedLatencyFromNanos} on. */
  HistoryAnalysis(
      RunEvents events,
      long shedLatencyFromNanos,
      @Nullable Arrivals arrivals,
      long maxBookingCount) {
    this.arrivals = arrivals;
    generators = new GeneratorHealth(events.getUntriggeredPeriod());
    riderTimeoutNanos = events.run().riderTimeoutNanos();
    tailStartNanos = events.getTailStartNanos();
    shardCount = Math.max(1, events.run().countGroups(Tier.STORE));
    cacheCount = events.run().findNodes(Tier.CACHE).size();
    bookingNodeCount = events.run().findNodes(Tier.BOOKING).size();
    gatewayCount = events.run().findNodes(Tier.GATEWAY).size();
    safety = new SafetyChecks(events.run());
    safetyPasses = new SafetyPasses(events.run(), maxBookingCount);
    shedLatency = new ShedLatencyCheck(events, shedLatencyFromNanos);
    hasUnwelcomeRiders = events.run().hasUnwelcomeRiders();
    all = new RiderTraffic(shardCount);
    welcome = hasUnwelcomeRiders ? new RiderTraffic(shardCount) : all;
    traffic = all.total();
    shards = all.shards();
    populations = new Populations(events.run(), tailStartNanos);
    faultCoverage = new FaultCoverage(events.run(), events.faults(), events.samples());
    bookingGaps = new BookingGaps(shardCount);
    kinds = events.run().requestKinds().stream().map(KindTraffic::new).toList();
  }

  /** Analyses {@code file} as far as it is intact. */
  void readHistory(Path file) throws IOException {
    long scheduledCount = readRecords(file, this);
    if (arrivals != null) {
      arrivals.finishHistory();
    }
    long startedCount = generators.getFirstAttemptCount();
    long finishedCount = traffic.getRequests().requests().sumAll() + tailRequestCount;
    if (startedCount != scheduledCount || finishedCount != scheduledCount) {
      problems.add(
          "%s has %d first and %d last attempts for %d requests"
              .formatted(file, startedCount, finishedCount, scheduledCount));
    } else if (!earlyAnswers.isEmpty()) {
      problems.add(file + " has answers after the last attempt of their request");
    } else if (populations.countOpenJourneys() > 0) {
      problems.add(file + " has " + populations.countOpenJourneys() + " journeys without an end");
    }
  }

  /** Runs the safety checks that need all of {@code file}, once its {@link #problems} are known. */
  void finishSafetyChecks(Path file) {
    SafetyChecks finished =
        safetyPasses.finishChecks(visitor -> readRecords(file, visitor), problems);
    Summaries.addSummary(safety, Summaries.writeSummary(finished));
  }

  private long readRecords(Path file, RiderHistoryVisitor visitor) throws IOException {
    return new RiderHistoryReader(shardCount, cacheCount, bookingNodeCount, gatewayCount, visitor)
        .readFile(file);
  }

  @Override
  public void mergeSummary(SummaryMerger merger) {
    safety.mergeSummary(merger);
    shedLatency.mergeSummary(merger);
    all.mergeSummary(merger);
    if (hasUnwelcomeRiders) {
      welcome.mergeSummary(merger);
    }
    populations.mergeSummary(merger);
    loss.mergeSummary(merger);
    keys.mergeSummary(merger);
    lossTimeline.mergeSummary(merger);
    faultCoverage.mergeSummary(merger);
    bookingGaps.mergeSummary(merger);
    generators.mergeSummary(merger);
    problems.addAll(merger.exchangeTexts(problems));
    if (arrivals != null) {
      arrivals.mergeSummary(merger);
    }
    kinds.forEach(kind -> kind.mergeSummary(merger));
  }

  @Override
  public void onRead(Attempt attempt, long ageMillis, IntList changedSeats)
      throws HistoryFormatException {
    safetyPasses.onRead(attempt, ageMillis, changedSeats);
    traffic.addReadAge(attempt, ageMillis);
    addAttempt(attempt, false);
  }

  @Override
  public void onFinalRead(Attempt attempt, long ageMillis, IntList changedSeats) {
    safetyPasses.onRead(attempt, ageMillis, changedSeats);
  }

  @Override
  public void onFailedRead(Attempt attempt) throws HistoryFormatException {
    safetyPasses.onFailedRead(attempt);
    addAttempt(attempt, false);
  }

  @Override
  public void onBooking(Attempt attempt, long rider, int requestedSeat, int bookedSeat)
      throws HistoryFormatException {
    safetyPasses.onBooking(attempt, rider, requestedSeat, bookedSeat);
    if (isMeasured(attempt)) {
      bookingGaps.addBooking(attempt);
    }
    addAttempt(attempt, true);
  }

  @Override
  public void onServiceAttempt(Attempt attempt, int kindIndex, ServiceResponse response)
      throws HistoryFormatException {
    if (kindIndex >= kinds.size()) {
      throw new HistoryFormatException("kind must be below " + kinds.size() + ", got " + kindIndex);
    }
    KindTraffic kind = kinds.get(kindIndex);
    if (isWelcome() && isMeasured(attempt)) {
      kind.addAttempt(response, attempt.outcome());
    }
    if (attempt.last() && isWelcome() && isMeasured(attempt)) {
      Attempt deciding = earlyAnswers.getOrDefault(attempt.requestId(), attempt);
      kind.addRequest(deciding, isAnswerInTime(deciding), response);
    }
    addAttempt(attempt, kind.kind().critical());
  }

  @Override
  public void onReadBack(ReadBack readBack) throws HistoryFormatException {
    safetyPasses.onReadBack(readBack);
    populations.addReadBack(readBack);
  }

  @Override
  public void prefetchJourneys(long[] journeyIds, int count) {
    populations.prefetchJourneys(journeyIds, count);
  }

  @Override
  public void onSender(Sender next) throws HistoryFormatException {
    population = populations.resolveSender(next);
    sender = next;
  }

  @Override
  public void onJourneyStart(long journeyId, int populationIndex, long startNanos, int skippedCount)
      throws HistoryFormatException {
    populations.startJourney(journeyId, populationIndex, startNanos, skippedCount);
  }

  @Override
  public void onJourneyEnd(long journeyId, long endNanos, JourneyEnd reason)
      throws HistoryFormatException {
    populations.endJourney(journeyId, endNanos, reason);
  }

  @Override
  public void onAdvertisedCapacity(long timeNanos, long requestsPerSecond) {
    traffic.addAdvertisedCapacity(timeNanos, requestsPerSecond);
  }

  private void addAttempt(Attempt attempt, boolean booking) throws HistoryFormatException {
    if (sender == null && !populations.getAll().isEmpty()) {
      throw new HistoryFormatException("request " + attempt.requestId() + " has no population");
    }
    Attempt earlyAnswer = earlyAnswers.isEmpty() ? null : earlyAnswers.get(attempt.requestId());
    traffic.addAttempt(attempt);
    generators.addAttempt(attempt);
    if (isMeasured(attempt)) {
      addMeasuredAttempt(attempt, booking, earlyAnswer);
    }
    if (sender != null) {
      populations.addAttempt(sender, attempt, booking, earlyAnswer != null);
    }
    if (attempt.last()) {
      addRequest(
          earlyAnswer == null ? attempt : earlyAnswers.remove(attempt.requestId()),
          attempt,
          booking);
    } else if (earlyAnswer == null && attempt.outcome().isAnswer()) {
      earlyAnswers.put(attempt.requestId(), attempt);
    }
    sender = null;
  }

  private void addMeasuredAttempt(Attempt attempt, boolean booking, @Nullable Attempt earlyAnswer) {
    faultCoverage.addAttempt(attempt, booking);
    shedLatency.addAttempt(
        attempt,
        sender == null ? 0 : sender.population(),
        booking,
        earlyAnswer != null && isAnswerInTime(earlyAnswer));
    if (attempt.attemptIndex() == 0
        && earlyAnswer == null
        && !attempt.outcome().isAnswer()
        && isWelcome()) {
      lossTimeline.addFailure(attempt, booking);
    }
    if (attempt.attemptIndex() == 0 && arrivals != null) {
      if (sender == null || populations.isOpenLoop(sender)) {
        arrivals.addRequest(attempt, booking);
      } else {
        arrivals.addDependentRequest(attempt, booking);
      }
    }
  }

  /** Counts a request by {@code deciding}: its first answer, or else its {@code last} attempt. */
  private void addRequest(Attempt deciding, Attempt last, boolean booking) {
    if (!isMeasured(deciding)) {
      tailRequestCount++;
      return;
    }
    boolean answered = isAnswerInTime(deciding);
    all.addRequest(deciding, booking, answered);
    if (hasUnwelcomeRiders && isWelcome()) {
      welcome.addRequest(deciding, booking, answered);
    }
    if (sender != null) {
      populations.addRequest(sender, deciding, booking, answered);
    }
    keys.addRequest(deciding, answered);
    if (!answered) {
      loss.addLoss(deciding, booking);
    }
    if (!answered && isWelcome()) {
      loss.addWelcomeLoss(last);
      lossTimeline.addLoss(deciding);
    }
  }

  /** Returns whether the request of {@code attempt} arrived before the tail of the load. */
  private boolean isMeasured(Attempt attempt) {
    return attempt.arrivalNanos() < tailStartNanos;
  }

  private boolean isWelcome() {
    return population == null || !population.unwelcome();
  }

  private boolean isAnswerInTime(Attempt attempt) {
    return attempt.outcome().isAnswer()
        && attempt.endNanos() - attempt.arrivalNanos()
            <= (population == null ? riderTimeoutNanos : population.timeoutNanos());
  }
}
