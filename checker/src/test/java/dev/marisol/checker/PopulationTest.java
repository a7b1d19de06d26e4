package dev.marisol.checker;

import static dev.marisol.checker.history.Attempt.NO_SEAT;
import static dev.marisol.checker.history.Nanos.MILLISECOND;
import static dev.marisol.checker.history.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.events.RunDescription.Population;
import dev.marisol.checker.events.RunDescription.Step;
import dev.marisol.checker.history.JourneyEnd;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.history.Sender;
import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.PopulationResult;
import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The trigger lasts from 10 s to 12 s, and the recovery window ends at 22 s. */
class PopulationTest extends RunTest {
  private static final int PEOPLE = 1;
  private static final long POLL_MILLIS = 100;

  /** What a request of a journey gets. */
  private enum Reply {
    ANSWER,
    SHED,
    TICKET,
    SOLD_OUT
  }

  private interface Service {
    Reply getReply(long startMillis, long timeMillis, boolean booking);
  }

  private int readCount = 3;
  private long thinkMillis = 100;
  private long startGapMillis = 20;
  private long maxWaitMillis = Long.MAX_VALUE;
  private long loadEndMillis = RunBuilder.END_MILLIS;
  private JourneyEnd cutOffReason = JourneyEnd.CUT_OFF;
  private int finishedCount;
  private int lostCount;
  private int seatCount;

  @BeforeEach
  void addTrigger() {
    run.addFault(FaultType.SURGE, 10_000, 12_000);
    run.readsPerSecond = 0;
  }

  @Test
  void countsEveryJourneyOfAHealthyRunOnce() {
    RunResult result = checkJourneys((start, time, booking) -> Reply.ANSWER);

    PopulationResult people = result.populations().get(PEOPLE);
    assertThat(result.verdict()).isEqualTo(Verdict.RECOVERED);
    assertThat(people.journeyCount()).isEqualTo(2000);
    assertThat(people.lostJourneys()).isZero();
    // A journey takes 308 ms, and sends its booking after 306 ms.
    assertThat(people.journeysInProgress()).isEqualTo(15);
    assertThat(people.finishedJourneys()).isEqualTo(1985);
    assertThat(people.finishSeconds().p50()).isCloseTo(0.308, within(0.004));
    assertThat(people.seatsSold()).isEqualTo(1985).isEqualTo(result.countSeatsSold());
    assertThat(people.steps())
        .extracting(PopulationResult.Step::journeyCount)
        .containsExactly(2000L, 1985L);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void derivesTheResultsThatRandomRepliesProduced(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    readCount = 1 + random.nextInt(5);
    maxWaitMillis = random.nextLong(1000);

    RunResult result =
        checkJourneys(
            (start, time, booking) ->
                time < 10_000 ? Reply.ANSWER : Reply.values()[Math.max(0, random.nextInt(-4, 4))]);

    PopulationResult people = result.populations().get(PEOPLE);
    assertThat(result.loss().complete()).as("%s", result.invalidReasons()).isTrue();
    assertThat(people.lostJourneys()).isEqualTo(lostCount).isPositive();
    assertThat(people.finishedJourneys()).isEqualTo(finishedCount);
    assertThat(people.seatsSold()).isEqualTo(seatCount);
    assertThat(
            people.lostJourneys()
                + people.finishedJourneys()
                + people.soldOutJourneys()
                + people.journeysInProgress())
        .isEqualTo(people.journeyCount());
    assertThat(people.steps().stream().mapToLong(PopulationResult.Step::lostRequests).sum())
        .isEqualTo(people.lostRequests())
        .isEqualTo(result.loss().lostRequests());
  }

  @Test
  void doesNotRecoverWhileASmallLossOfRequestsBreaksManyJourneys() {
    readCount = 9;
    SplittableRandom random = new SplittableRandom(1);

    RunResult result =
        checkJourneys(
            (start, time, booking) ->
                time >= 10_000 && !booking && random.nextDouble() < 0.03
                    ? Reply.SHED
                    : Reply.ANSWER);

    assertThat(result.periods().last().get(Figure.GOODPUT)).isGreaterThan(0.95);
    assertThat(result.verdict()).isEqualTo(Verdict.DEGRADED);
    assertThat(result.getPromise(Promise.RECOVERY).summary()).contains("of 'people'");
  }

  @Test
  void countsTheStepsThatLostJourneysNeverSentTowardACollapse() {
    readCount = 9;

    // Of each journey, two requests are answered, one is lost, and seven are never sent.
    RunResult result =
        checkJourneys(
            (start, time, booking) ->
                time >= 10_000 && time - start > 200 ? Reply.SHED : Reply.ANSWER);

    assertThat(result.periods().last().get(Figure.GOODPUT)).isCloseTo(0.667, within(0.01));
    assertThat(result.verdict()).isEqualTo(Verdict.COLLAPSED);
  }

  @Test
  void doesNotLoseAJourneyToASoldOutTrain() {
    RunResult result =
        checkJourneys((start, time, booking) -> start % 100 == 0 ? Reply.ANSWER : Reply.SOLD_OUT);

    assertThat(result.verdict()).as("%s", result.invalidReasons()).isEqualTo(Verdict.RECOVERED);
    assertThat(result.countLostJourneys()).isZero();
    assertThat(result.populations().get(PEOPLE).soldOutJourneys()).isEqualTo(1600);
  }

  @Test
  void needsASampleOfTheStepsAfterASoldOutTrain() {
    RunResult result =
        checkJourneys((start, time, booking) -> time < 9000 ? Reply.ANSWER : Reply.SOLD_OUT);

    assertThat(result.invalidReasons()).singleElement().asString().contains("step 2 ('booking')");
    assertThat(result.countLostJourneys()).isZero();
    assertThat(result.populations().get(PEOPLE).soldOutJourneys()).isEqualTo(2000 - finishedCount);
  }

  /** A journey takes 15 s, so each that starts after the recovery window books in the tail. */
  @Test
  void judgesAJourneyByTheStepsThatItTakesInTheTailOfTheLoad() {
    thinkMillis = 5000;
    run.recoveryWindowMillis = 18_000;
    addLoadTail(20_000);

    RunResult result =
        checkJourneys(
            (start, time, booking) ->
                booking && time >= RunBuilder.END_MILLIS && start % 100 == 0
                    ? Reply.SHED
                    : Reply.ANSWER);

    assertThat(result.verdict()).as("%s", result.invalidReasons()).isEqualTo(Verdict.DEGRADED);
    assertThat(result.countJourneys()).isEqualTo(2000);
    assertThat(result.countLostJourneys()).isEqualTo(150);
    assertThat(result.countSeatsSold()).as("only the measured period's").isEqualTo(1250);
    assertThat(result.loss().lostRequests()).isZero();
    assertThat(result.populations().get(PEOPLE).seatsSold()).isEqualTo(result.countSeatsSold());
  }

  @Test
  void losesAJourneyThatOutlastsTheTailOfTheLoad() {
    addLoadTail(100);

    PopulationResult people =
        checkJourneys((start, time, booking) -> Reply.ANSWER).populations().get(PEOPLE);

    assertThat(people.lostJourneys()).isEqualTo(10);
    assertThat(people.journeysInProgress()).isZero();
  }

  /**
   * The journeys that start after the recovery window reach their booking only after the end. The
   * earlier ones show what would become of them, although those are judged by an earlier start.
   */
  @ParameterizedTest
  @CsvSource({"0, RECOVERED, 1", "0.2, DEGRADED, 0.75"})
  void judgesCensoredJourneysByTheFinalPeriod(
      double failingShare, Verdict expectedVerdict, double expectedGoodput) {
    thinkMillis = 5000;
    run.recoveryWindowMillis = 18_000;
    cutOffReason = JourneyEnd.CENSORED;
    addLoadTail(20);

    RunResult result =
        checkJourneys(
            (start, time, booking) ->
                booking && time >= 28_000 && start % 100 < 100 * failingShare
                    ? Reply.SHED
                    : Reply.ANSWER);

    assertThat(result.verdict()).as("%s", result.invalidReasons()).isEqualTo(expectedVerdict);
    assertThat(result.timeline().get(39).get(Figure.JOURNEY_GOODPUT))
        .isCloseTo(expectedGoodput, within(0.021));
    assertThat(result.countLostJourneys()).isEqualTo(lostCount);
    assertThat(result.populations().get(PEOPLE).journeysInProgress()).isEqualTo(749);
  }

  @Test
  void doesNotLoseACensoredJourneyThatWaitsForARefresh() {
    addLoadTail(20);
    long time = RunBuilder.END_MILLIS - 10;
    long journeyId = 1_000_000;
    run.addWrite(time, writer -> writer.writeJourneyStart(journeyId, PEOPLE, time * MILLISECOND));
    addRequest(journeyId, time, /* booking= */ false, Reply.SHED);
    endJourney(journeyId, time + 30, JourneyEnd.CENSORED);
    cutOffReason = JourneyEnd.CENSORED;

    RunResult result = checkJourneys((start, now, booking) -> Reply.ANSWER);

    assertThat(result.loss().lostRequests()).isEqualTo(1);
    assertThat(result.countLostJourneys()).isZero();
  }

  @Test
  void losesCensoredJourneysIfARequestOfTheirsIsTooRareInTheFinalPeriod() {
    thinkMillis = 5000;
    startGapMillis = 250;
    cutOffReason = JourneyEnd.CENSORED;
    addLoadTail(20);

    RunResult result = checkJourneys((start, time, booking) -> Reply.ANSWER);

    assertThat(result.verdict()).isEqualTo(Verdict.DEGRADED);
    assertThat(result.countLostJourneys()).isEqualTo(59);
    assertThat(result.populations().get(PEOPLE).journeysInProgress()).isZero();
  }

  @Test
  void needsJourneysThatFinishAfterTheTrigger() {
    thinkMillis = 14_000;

    RunResult result = checkJourneys((start, time, booking) -> Reply.ANSWER);

    assertThat(result.invalidReasons()).singleElement().asString().contains("only 0 journeys");
  }

  @Test
  void reportsTheTimeInAWaitingRoomThatEmpties() {
    RunResult result =
        checkJourneys(
            (start, time, booking) ->
                start >= 10_000 && start < 12_000 && time < start + 2000
                    ? Reply.TICKET
                    : Reply.ANSWER);

    PopulationResult people = result.populations().get(PEOPLE);
    assertThat(result.verdict()).isEqualTo(Verdict.RECOVERED);
    assertThat(result.getPromise(Promise.SHED_LATENCY).status()).isEqualTo(PromiseStatus.PASS);
    assertThat(people.lostJourneys()).isZero();
    assertThat(people.waitingJourneys()).isEqualTo(100);
    assertThat(people.waitSeconds().p50()).isCloseTo(2.04, within(0.03));
  }

  @Test
  void losesRidersWhoGiveUpInTheWaitingRoom() {
    maxWaitMillis = 500;

    RunResult result =
        checkJourneys(
            (start, time, booking) ->
                start >= 10_000 && start < 12_000 ? Reply.TICKET : Reply.ANSWER);

    assertThat(result.countLostJourneys()).isEqualTo(100);
    assertThat(result.populations().get(PEOPLE).lostWaitingJourneys()).isEqualTo(100);
  }

  @Test
  void judgesAWaitingRoomThatNeverEmptiesByItsAnswersAndNotByItsPolls() {
    RunResult result =
        checkJourneys(
            (start, time, booking) ->
                start >= 10_000 && time < start + 2000 ? Reply.TICKET : Reply.ANSWER);

    assertThat(result.periods().last().get(Figure.GOODPUT)).isLessThan(0.2);
    assertThat(result.verdict()).isEqualTo(Verdict.DEGRADED);
    // The polls multiply the requests by six, and still are no excess load.
    assertThat(result.getPromise(Promise.RECOVERY).status()).isEqualTo(PromiseStatus.FAIL);
    assertThat(result.countLostJourneys()).as("still waiting at the end").isBetween(100L, 103L);
  }

  @Test
  void recoversWhileUnwelcomeBotsAreShedAtAllTimes() {
    run.readsPerSecond = 1000;
    run.readOutcomes = time -> Outcome.SHED;

    RunResult result = checkJourneys((start, time, booking) -> Reply.ANSWER);

    assertThat(result.verdict()).as("%s", result.invalidReasons()).isEqualTo(Verdict.RECOVERED);
    assertThat(result.loss().lostRequests()).isEqualTo(40_000);
    assertThat(result.countWelcomeLostRequests()).isZero();
    assertThat(result.periods().last().get(Figure.GOODPUT)).isEqualTo(1);
    assertThat(result.periods().last().get(Figure.UNWELCOME_GOODPUT)).isZero();
    assertThat(result.getMaxP99LatencyMs()).isLessThan(3);
    assertThat(result.explanation().steps()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void doesNotRecoverOnTheAnswersToBots(boolean botsAreUnwelcome) {
    run.readsPerSecond = 2000;
    startGapMillis = 100;
    setPopulations(botsAreUnwelcome);
    addJourneys((start, time, booking) -> time < 10_000 ? Reply.ANSWER : Reply.SHED);

    RunResult result = run.checkRun();

    assertThat(result.verdict()).isEqualTo(botsAreUnwelcome ? Verdict.COLLAPSED : Verdict.DEGRADED);
    assertThat(result.populations())
        .extracting(PopulationResult::verdict)
        .containsExactly(Verdict.RECOVERED, Verdict.COLLAPSED);
  }

  @Test
  void findsASmallPopulationThatFailedBeforeTheTrigger() {
    run.readsPerSecond = 2000;
    startGapMillis = 100;
    setPopulations(false);
    addJourneys((start, time, booking) -> Reply.SHED);

    assertThat(run.checkRun().invalidReasons()).singleElement().asString().contains("'people'");
  }

  @Test
  void doesNotTakeTheRefreshesOfSingleRequestsForExcessLoad() {
    run.readsPerSecond = 100;
    run.readOutcomes = time -> time < 10_000 ? Outcome.AVAILABILITY : Outcome.SHED;
    run.populations = List.of(new Population("people", false, SECOND, true, 3, List.of()));
    for (long time = 10_000; time < RunBuilder.END_MILLIS; time += 5) {
      run.addRequest(time)
          .setSender(new Sender(0, Sender.NO_JOURNEY, 0, false, false, true))
          .addRead(time, time + 2, Outcome.SHED, 0);
    }

    assertThat(assertStatus(Promise.RECOVERY, PromiseStatus.FAIL).verdict())
        .isEqualTo(Verdict.COLLAPSED);
  }

  @Test
  void appliesEachPopulationsOwnTimeout() {
    run.readsPerSecond = 200;
    run.populations =
        List.of(
            new Population("short", false, SECOND, true, 3, List.of()),
            new Population("long", false, 5 * SECOND, true, 3, List.of()));
    for (int population = 0; population < 2; population++) {
      run.addRequest(11_000)
          .setSender(new Sender(population))
          .addRead(12_900, 13_000, Outcome.AVAILABILITY, 0);
    }

    assertThat(run.checkRun().populations())
        .extracting(PopulationResult::lostRequests)
        .containsExactly(1L, 0L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void countsOnlyTheRetriesOfUncooperativePopulationsAsRequests(boolean cooperative) {
    run.readsPerSecond = 100;
    run.storeQueriesPerSecond = time -> 280;
    run.populations =
        List.of(
            new Population("people", false, SECOND, true, 3, List.of()),
            new Population("bots", false, SECOND, cooperative, 3, List.of()));
    for (long time = 0; time < RunBuilder.END_MILLIS; time += 10) {
      run.addRequest(time)
          .setSender(new Sender(1))
          .addRead(time, time + 1, Outcome.SHED, 0)
          .addRead(time + 2, time + 3, Outcome.AVAILABILITY, 0);
    }

    assertStatus(Promise.AMPLIFICATION, cooperative ? PromiseStatus.FAIL : PromiseStatus.PASS);
  }

  @Test
  void attributesASeatWithoutAnAcknowledgementToItsPopulation() {
    setPopulations(true);
    Sender sender = new Sender(PEOPLE, Sender.NO_JOURNEY, 1, false, false, false);
    run.addRequest(11_000)
        .setSender(sender)
        .addBooking(11_000, 11_010, Outcome.OUTCOME_UNKNOWN, NO_SEAT)
        .addReadBack(0);
    run.addRequest(11_000)
        .setSender(sender)
        .addBooking(11_000, 11_010, Outcome.OUTCOME_UNKNOWN, NO_SEAT)
        .addReadBack(NO_SEAT);

    RunResult result = run.checkRun();

    assertThat(result.countSeatsSold()).isEqualTo(1);
    assertThat(result.populations())
        .extracting(PopulationResult::unacknowledgedSeats)
        .containsExactly(0L, 1L);
  }

  @Test
  void countsAJourneyThatWasInProgressAtTimeZeroFromItsStepOn() {
    run.addWrite(0, writer -> writer.writeJourneyStart(9998, PEOPLE, 11 * SECOND, 3));
    addRequest(9998, 11_000, true, Reply.SHED);
    endJourney(9998, 11_002, JourneyEnd.GAVE_UP);
    run.addWrite(0, writer -> writer.writeJourneyStart(9999, PEOPLE, 0, 2));
    addRequest(9999, 0, false, Reply.ANSWER);
    addRequest(9999, 30_000, true, Reply.ANSWER);
    endJourney(9999, 30_002, JourneyEnd.FINISHED);

    PopulationResult people =
        checkJourneys((start, time, booking) -> Reply.ANSWER).populations().get(PEOPLE);

    assertThat(people.journeyCount()).isEqualTo(2002);
    assertThat(people.finishedJourneys()).isEqualTo(1986);
    assertThat(people.finishSeconds().max()).isLessThan(1);
    assertThat(people.steps())
        .containsExactly(
            new PopulationResult.Step("availability", 2001, 0, 5986, 0),
            new PopulationResult.Step("booking", 1987, 1, 1987, 1));
  }

  @Test
  void rejectsAnEndThatTheAttemptsContradict() {
    run.addWrite(writer -> writer.writeJourneyStart(9999, PEOPLE, 0));
    run.addWrite(writer -> writer.writeJourneyEnd(9999, SECOND, JourneyEnd.FINISHED));

    assertInvalid("journey 9999 ended as FINISHED without an answer to step 0");
  }

  @Test
  void rejectsAJourneyWithoutAnEnd() {
    run.addWrite(writer -> writer.writeJourneyStart(9999, PEOPLE, 0));

    assertInvalid("1 journeys without an end");
  }

  @Test
  void rejectsAnAttemptWithoutAPopulation() {
    run.addAcceptedRead(1000, 0);

    assertInvalid("has no population");
  }

  @Test
  void rejectsAPopulationThatTheRunLacks() {
    run.addWrite(writer -> writer.writeSender(new Sender(2)));

    assertInvalid("population must be below 2, got 2");
  }

  @Test
  void rejectsAJourneyOfTwoPopulations() {
    run.addRequest(1000)
        .setSender(new Sender(0, 45, 0, false, false, false))
        .addRead(1000, 1001, Outcome.SHED, 0);

    assertInvalid("journey 45 has two populations");
  }

  private void assertInvalid(String expectedReason) {
    RunResult result = checkJourneys((start, time, booking) -> Reply.ANSWER);

    assertThat(result.verdict()).isEqualTo(Verdict.INVALID);
    assertThat(result.invalidReasons().get(0)).contains(expectedReason);
  }

  private RunResult checkJourneys(Service service) {
    setPopulations(true);
    addJourneys(service);
    return run.checkRun();
  }

  private void setPopulations(boolean botsAreUnwelcome) {
    List<Step> steps = List.of(new Step("availability", readCount), new Step("booking", 1));
    run.populations =
        List.of(
            new Population("bots", botsAreUnwelcome, SECOND, false, 15, List.of()),
            new Population("people", false, SECOND, true, 3, steps));
  }

  private void addLoadTail(long durationMillis) {
    loadEndMillis += durationMillis;
    run.addEvent(new Event.LoadStopped(loadEndMillis * MILLISECOND));
  }

  private void addJourneys(Service service) {
    for (long time = 0; time < loadEndMillis; time += startGapMillis) {
      addJourney(time, service);
    }
  }

  /** Adds a journey on a train of its own. Each reply takes 2 ms. */
  private void addJourney(long startMillis, Service service) {
    long journeyId = startMillis / startGapMillis;
    run.addWrite(
        startMillis,
        writer -> writer.writeJourneyStart(journeyId, PEOPLE, startMillis * MILLISECOND));
    long time = startMillis;
    long waitedMillis = 0;
    int answerCount = 0;
    Reply reply = Reply.ANSWER;
    while (time < loadEndMillis) {
      boolean booking = answerCount == readCount;
      reply = service.getReply(startMillis, time, booking);
      addRequest(journeyId, time, booking, reply);
      time += 2;
      if (reply == Reply.SHED || (reply == Reply.TICKET && waitedMillis >= maxWaitMillis)) {
        lostCount++;
        endJourney(journeyId, time, JourneyEnd.GAVE_UP);
        return;
      } else if (reply == Reply.TICKET) {
        waitedMillis += POLL_MILLIS;
        time += POLL_MILLIS;
      } else if (booking || reply == Reply.SOLD_OUT) {
        finishedCount += reply == Reply.ANSWER ? 1 : 0;
        endJourney(journeyId, time, booking ? JourneyEnd.FINISHED : JourneyEnd.SOLD_OUT);
        return;
      } else {
        answerCount++;
        time += thinkMillis;
      }
    }
    lostCount += reply == Reply.TICKET ? 1 : 0;
    endJourney(journeyId, time, cutOffReason);
  }

  private void addRequest(long journeyId, long time, boolean booking, Reply reply) {
    RunBuilder.Request request =
        run.addRequest(time, 2 + (int) journeyId)
            .setSender(
                new Sender(
                    PEOPLE, journeyId, booking ? 1 : 0, false, reply == Reply.TICKET, false));
    boolean refused = reply == Reply.SHED || reply == Reply.TICKET;
    if (!booking) {
      request.addRead(time, time + 2, refused ? Outcome.SHED : Outcome.AVAILABILITY, 0);
    } else if (reply == Reply.ANSWER) {
      seatCount++;
      request.addBooking(time, time + 2, Outcome.BOOKED, 0).addReadBack(0);
    } else {
      request
          .addBooking(time, time + 2, refused ? Outcome.SHED : Outcome.SOLD_OUT, NO_SEAT)
          .addReadBack(NO_SEAT);
    }
  }

  private void endJourney(long journeyId, long endMillis, JourneyEnd reason) {
    run.addWrite(
        endMillis, writer -> writer.writeJourneyEnd(journeyId, endMillis * MILLISECOND, reason));
  }
}
