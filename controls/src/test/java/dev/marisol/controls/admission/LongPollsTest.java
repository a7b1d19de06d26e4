package dev.marisol.controls.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.SimulatedService.Counts;
import dev.marisol.controls.admission.SimulatedService.Model;
import java.time.Duration;
import java.util.Collections;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Long polls neither hide an overload nor are shed for it, and slow work is still limited. */
class LongPollsTest {
  private static final long SECOND = 1_000_000_000;
  private static final RouteLoad REPORT =
      new RouteLoad("report", Priority.BACKGROUND, 5 * SECOND, 10, true);
  private static final RouteLoad CHECKOUT =
      new RouteLoad("checkout", Priority.CRITICAL, SECOND / 25, 2, false);

  private record RouteLoad(
      String name,
      Priority priority,
      long serviceNanos,
      int timeoutSeconds,
      boolean isAsynchronous) {}

  private final SimulatedService service = new SimulatedService(Model.POOL, 1);
  private final Random random = new Random(1);
  private final Queue<Long> connectionFreeNanos = new PriorityQueue<>();
  private LongSupplier pollNanos = () -> random.nextLong(10 * SECOND, 30 * SECOND);
  private LongSupplier reconnectNanos = () -> 0;
  private long pollTimeoutNanos = Deadline.NEVER;
  private int shedPollCount;

  /** If so, an adapter takes every other asynchronous request for work, and does not mark it. */
  private boolean declaresLongPolls;

  @ParameterizedTest
  @ValueSource(ints = {50, 500, 2000})
  void openPollsDoNotDefeatTheLimitOfAnotherRoute(int pollerCount) {
    for (int index = 0; index < pollerCount; index++) {
      service.clock.schedule(random.nextLong(10 * SECOND), this::sendPoll);
    }
    service.offerLoad(0.5, 20);

    assertOverloadIsLimited();
    assertThat(service.gate.getRunningCount()).isEqualTo(pollerCount);
  }

  @ParameterizedTest
  @CsvSource({"5, false", "200, false", "0, true"})
  void routeOfVariableLatencyDoesNotKeepPollsInTheMainQueue(int fastCount, boolean isExponential) {
    for (int index = 0; index < 400; index++) {
      double factor = isExponential ? random.nextExponential() : 1;
      long latencyNanos = index < fastCount ? 100_000 : (long) (0.3 * SECOND * factor);
      service.clock.schedule(
          index < fastCount ? index * SECOND / 1000 : (index - fastCount + 1) * SECOND / 5,
          () -> sendFare(latencyNanos));
    }
    connectPollers();
    service.offerLoad(0.5, fastCount > 5 ? 35 : 25);

    assertOverloadIsLimited();
  }

  /** Each broadcast ends all polls, and their clients return within 1.5 s. */
  @ParameterizedTest
  @ValueSource(ints = {6, 7})
  void broadcastPollsDoNotDefeatTheLimitOfAnotherRoute(int intervalSeconds) {
    long intervalNanos = intervalSeconds * SECOND;
    pollNanos = () -> intervalNanos - Math.floorMod(service.clock.nanoTime(), intervalNanos);
    reconnectNanos = () -> random.nextLong(3 * SECOND / 2);
    connectPollers();
    service.offerLoad(0.5, 30);

    assertOverloadIsLimited();
  }

  @Test
  void pollsOfWhichSomeEndAtOnceDoNotDefeatTheLimitOfAnotherRoute() {
    pollNanos = () -> (long) (10 * SECOND * random.nextExponential());
    connectPollers();
    service.offerLoad(0.5, 30);

    assertOverloadIsLimited();
  }

  @Test
  void pollsThatHaveJustConnectedDoNotDefeatTheLimitOfAnotherRoute() {
    connectPollers();
    service.offerLoad(0.5, 11);

    assertOverloadIsLimited();
  }

  private void connectPollers() {
    for (int index = 0; index < 500; index++) {
      service.clock.schedule(random.nextLong(10 * SECOND), this::sendPoll);
    }
  }

  private void sendFare(long latencyNanos) {
    var unused =
        service
            .gate
            .acquireAsync(new AdmissionRequest(RequestContext.DEFAULT, "fare", 0))
            .thenAccept(permit -> service.clock.schedule(latencyNanos, permit::close));
  }

  private void assertOverloadIsLimited() {
    Counts counts = service.offerLoad(2, 20);
    service.clock.advanceTo(service.clock.nanoTime() + 2 * SECOND);

    assertThat(counts.getLateShare()).isLessThan(0.01);
    assertThat(counts.answeredCount / 20.0).isGreaterThan(0.95 * Model.POOL.capacity);
    assertThat(shedPollCount).isZero();
  }

  @Test
  void pollsThatConnectAfterAnOverloadAreNotShed() {
    service.offerLoad(0.5, 3);
    service.offerLoad(2, 5);
    connectPollers();

    service.offerLoad(0.5, 60);

    assertThat(shedPollCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void pollsThatConnectDuringAnOverloadAreNotShedAfterIt(long seed) {
    random.setSeed(seed);
    connectPollers();
    service.offerLoad(0.5, 2);
    service.offerLoad(2, 5);
    service.offerLoad(0.5, 5);
    shedPollCount = 0;

    service.offerLoad(0.5, 40);

    assertThat(shedPollCount).isZero();
  }

  @Test
  void routeThatMayBeALongPollRecoversFromAPauseInAnOverload() {
    declaresLongPolls = true;
    assertThat(measureGoodputAfterPause(/* isAsynchronous= */ true)).isGreaterThan(80);
  }

  @Test
  void backlogOfAPauseDrainsBelowTheCapacity() {
    declaresLongPolls = true;
    RouteLoad route = new RouteLoad("query", Priority.NORMAL, 2 * SECOND / 5, 2, true);
    releaseConnectionsAt(service.clock.nanoTime());
    offerQueries(route, 70, 10);
    releaseConnectionsAt(service.clock.nanoTime() + 6 * SECOND);
    offerQueries(route, 90, 25);

    assertThat(offerQueries(route, 90, 20).answeredCount / 20.0).isGreaterThan(75);
  }

  /** A server's default timeout applies to the polls, and they meet it for the first 10 s. */
  @ParameterizedTest
  @CsvSource({"8000, 8001", "6000, 8000", "10000, 30000"})
  void pollsThatOutlastTheirTimeoutAreNoBacklog(long minMillis, long maxMillis) {
    long quietNanos = service.clock.nanoTime() + 10 * SECOND;
    pollTimeoutNanos = 2 * SECOND;
    pollNanos =
        () ->
            service.clock.nanoTime() < quietNanos
                ? random.nextLong(SECOND / 2)
                : 1_000_000 * random.nextLong(minMillis, maxMillis);
    connectPollers();

    service.clock.advance(Duration.ofMinutes(2));

    assertThat(shedPollCount).isZero();
  }

  @Test
  void otherRouteRecoversFromAPauseInAnOverload() {
    assertThat(measureGoodputAfterPause(/* isAsynchronous= */ false)).isGreaterThan(80);
  }

  /** The pool serves 100 requests/s, and pauses for 6 s as the rate rises from 70/s to 150/s. */
  private double measureGoodputAfterPause(boolean isAsynchronous) {
    RouteLoad route = new RouteLoad("query", Priority.NORMAL, 2 * SECOND / 5, 2, isAsynchronous);
    releaseConnectionsAt(service.clock.nanoTime());
    offerQueries(route, 70, 10);
    releaseConnectionsAt(service.clock.nanoTime() + 6 * SECOND);
    offerQueries(route, 150, 20);
    return offerQueries(route, 150, 30).answeredCount / 30.0;
  }

  private Counts offerQueries(RouteLoad route, double rate, int seconds) {
    Counts counts = new Counts();
    runArrivals(rate, seconds, () -> sendQuery(route, counts));
    return counts;
  }

  private void runArrivals(double rate, int seconds, Runnable sender) {
    long endNanos = service.clock.nanoTime() + seconds * SECOND;
    while (service.clock.nanoTime() < endNanos) {
      service.clock.advanceTo(
          service.clock.nanoTime() + (long) (SECOND * random.nextExponential() / rate));
      sender.run();
    }
  }

  private void releaseConnectionsAt(long freeNanos) {
    connectionFreeNanos.clear();
    connectionFreeNanos.addAll(Collections.nCopies(40, freeNanos));
  }

  @Test
  void slowAsynchronousWorkIsStillLimited() {
    declaresLongPolls = true;
    service.isAsynchronous = !declaresLongPolls;
    service.slowdownFactor = 200;
    service.offerLoad(0.7 / 200, 100);

    service.offerLoad(2.0 / 200, 600);

    // Without a limit, 1,200 would be running.
    assertThat(service.gate.getRunningCount()).isLessThan(50);
  }

  @Test
  @ExpectedToFail(
      value = "Until long polls are declared, slow asynchronous work looks like one",
      withExceptions = AssertionError.class)
  void slowAsynchronousWorkIsLimitedWithoutADeclaration() {
    service.isAsynchronous = true;
    service.slowdownFactor = 200;
    service.offerLoad(0.7 / 200, 100);

    service.offerLoad(2.0 / 200, 600);

    assertThat(service.gate.getRunningCount()).isLessThan(50);
  }

  @Test
  void asynchronousRouteRecoversFromAStallInAnOverload() {
    declaresLongPolls = true;
    service.isAsynchronous = !declaresLongPolls;
    service.offerLoad(0.7, 5);
    service.slowdownFactor = 200;
    service.offerLoad(0.7, 4);
    service.slowdownFactor = 1;
    service.offerLoad(2, 20);

    assertThat(service.offerLoad(2, 20).answeredCount / 20.0)
        .isGreaterThan(0.9 * Model.POOL.capacity);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void slowAsynchronousRouteDoesNotStarveACriticalRouteOfItsPool(long seed) {
    declaresLongPolls = true;
    random.setSeed(seed);
    releaseConnectionsAt(service.clock.nanoTime());
    offerReportsAndCheckouts(4, 20);
    offerReportsAndCheckouts(16, 10);

    Counts checkouts = offerReportsAndCheckouts(16, 60);

    assertThat(checkouts.answeredCount).isGreaterThan((int) (0.7 * checkouts.offeredCount));
  }

  @Test
  void limitThatWasLiftedForSlowWorkReturnsOnceACriticalRouteIsDelayed() {
    declaresLongPolls = true;
    int answeredCount = 0;
    int offeredCount = 0;
    for (int round = 0; round < 4; round++) {
      releaseConnectionsAt(service.clock.nanoTime());
      offerQueries(CHECKOUT, 500, 3);
      offerQueries(CHECKOUT, 2000, 5);
      offerReportsAndCheckouts(7, 5);
      Counts checkouts = offerReportsAndCheckouts(30, 40);
      answeredCount += checkouts.answeredCount;
      offeredCount += checkouts.offeredCount;
      service.drainRequests();
    }

    assertThat(answeredCount).isGreaterThan((int) (0.7 * offeredCount));
  }

  @Test
  void limitThatWasLiftedForPollsReturnsWithTheOverload() {
    service.offerLoad(0.5, 3);
    service.offerLoad(2, 5);
    connectPollers();
    service.offerLoad(0.5, 10);
    assertThat(service.gate.getLimit()).isEqualTo(ConcurrencyLimit.ADAPTIVE.max());

    Counts counts = service.offerLoad(2, 20);
    service.clock.advance(Duration.ofSeconds(2));

    assertThat(counts.getLateShare()).isLessThan(0.01);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void outliersOfAnotherRouteDoNotRestoreALiftedLimit(int slowCount) {
    assertPollsAreNotShedAfterSlowFares(slowCount, 2500);
  }

  @Test
  void briefSlowdownOfAnotherRouteDoesNotRestoreALiftedLimitPermanently() {
    assertPollsAreNotShedAfterSlowFares(20, 1000);
  }

  /** The slow fares start 8 s after an overload, while its limit is lifted for the polls. */
  private void assertPollsAreNotShedAfterSlowFares(int slowCount, int millis) {
    pollNanos = () -> random.nextLong(3 * SECOND, 20 * SECOND);
    for (int index = 0; index < 1000; index++) {
      long latencyNanos = 1_000_000L * (index >= 320 && index < 320 + slowCount ? millis : 5);
      service.clock.schedule(index * SECOND / 20, () -> sendFare(latencyNanos));
    }
    service.offerLoad(0.5, 3);
    service.offerLoad(2, 5);
    connectPollers();
    service.offerLoad(0.5, 7);
    assertThat(service.gate.getLimit()).isEqualTo(ConcurrencyLimit.ADAPTIVE.max());

    service.offerLoad(0.5, 15);
    shedPollCount = 0;
    service.offerLoad(0.5, 20);

    assertThat(shedPollCount).isZero();
  }

  @Test
  void slightOverloadOfASlowRouteDoesNotStarveACriticalRouteOfItsPool() {
    releaseConnectionsAt(service.clock.nanoTime());
    offerReportsAndCheckouts(7, 20);
    offerReportsAndCheckouts(9, 10);

    Counts checkouts = offerReportsAndCheckouts(9, 60);

    assertThat(checkouts.answeredCount).isGreaterThan((int) (0.7 * checkouts.offeredCount));
  }

  @Test
  void slightOverloadDoesNotStarveACriticalRouteWithOtherArrivals() {
    random.setSeed(19);

    slightOverloadOfASlowRouteDoesNotStarveACriticalRouteOfItsPool();
  }

  /** Reports of 5 s and 30 checkouts a second of 40 ms share a pool. Counts the checkouts. */
  private Counts offerReportsAndCheckouts(double reportRate, int seconds) {
    Counts checkouts = new Counts();
    double rate = reportRate + 30;
    runArrivals(
        rate,
        seconds,
        () -> {
          boolean isReport = random.nextDouble(rate) < reportRate;
          sendQuery(isReport ? REPORT : CHECKOUT, isReport ? new Counts() : checkouts);
        });
    return checkouts;
  }

  private void sendQuery(RouteLoad route, Counts counts) {
    counts.offeredCount++;
    RequestContext context =
        RequestContext.DEFAULT
            .withPriority(route.priority())
            .withDeadline(service.clock.createDeadline(Duration.ofSeconds(route.timeoutSeconds())));
    var unused =
        service
            .gate
            .acquireAsync(new AdmissionRequest(context, route.name(), 0))
            .thenAccept(
                permit -> {
                  if (!permit.isGranted()) {
                    return;
                  }
                  if (route.isAsynchronous() && !declaresLongPolls) {
                    service.gate.markAsynchronous(permit);
                  }
                  long nowNanos = service.clock.nanoTime();
                  long endNanos =
                      Math.max(nowNanos, connectionFreeNanos.remove()) + route.serviceNanos();
                  connectionFreeNanos.add(endNanos);
                  service.clock.schedule(
                      endNanos - nowNanos,
                      () -> {
                        counts.answeredCount += context.deadline().isExpired() ? 0 : 1;
                        permit.close();
                      });
                });
  }

  private void sendPoll() {
    Deadline deadline = Deadline.of(service.clock, service.clock.nanoTime(), pollTimeoutNanos);
    var unused =
        service
            .gate
            .acquireAsync(
                new AdmissionRequest(RequestContext.DEFAULT.withDeadline(deadline), "poll", 0))
            .thenAccept(
                permit -> {
                  shedPollCount += permit.isGranted() ? 0 : 1;
                  service.gate.markAsynchronous(permit);
                  service.clock.schedule(
                      permit.isGranted() ? pollNanos.getAsLong() : SECOND,
                      () -> {
                        permit.close();
                        service.clock.schedule(reconnectNanos.getAsLong(), this::sendPoll);
                      });
                });
  }
}
