package dev.marisol.testbed.load;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.RunChecker;
import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.EventLogWriter;
import dev.marisol.checker.history.RiderHistoryWriter;
import dev.marisol.checker.result.PopulationResult;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.ServiceResult;
import dev.marisol.checker.result.Verdict;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.membership.ChainMembership;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.fault.HostGroup;
import dev.marisol.testbed.load.MockShop.Entry;
import dev.marisol.testbed.load.MockShop.Failure;
import dev.marisol.testbed.phase.LoadControl;
import dev.marisol.testbed.phase.RunContext;
import dev.marisol.testbed.phase.RunDescriptions;
import dev.marisol.testbed.phase.RunRecorder;
import dev.marisol.testbed.phase.RunSequence;
import dev.marisol.testbed.phase.SystemUnderTest;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.Action;
import dev.marisol.testbed.scenario.Fault;
import dev.marisol.testbed.scenario.Population;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.scenario.ServiceSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Runs seeded random scenarios against a {@link MockShop} on a simulated clock, with the load
 * client, phases and checker of a real run. The verdict and every count must agree with the shop's
 * own log.
 */
class ServiceLogAgreementTest {
  private static final int SEED_COUNT = Integer.getInteger("agreement.seeds", 64);
  private static final int RATE = 40;
  private static final long PERIOD_NANOS = SECONDS.toNanos(10);

  /** A step takes about 2.5 HTTP requests, so the shop bears the load but not its retries. */
  private static final double LIMITED_CAPACITY = 4.5 * RATE;

  @TempDir Path directory;
  private final SimulatedWorld world = new SimulatedWorld(1, 0);
  private final EventLoop loop = world.getLoop();
  private Scenario scenario;
  private MockShop shop;
  private long originNanos;
  private long endNanos;
  private long backlogAtEndNanos;

  /**
   * What the fault does to the shop.
   *
   * @param failure null for a stall of a shop with {@link #LIMITED_CAPACITY}
   * @param isLasting whether the failure outlasts the fault
   */
  private record Incident(Failure failure, int failingPercent, boolean isLasting) {}

  /** With seed 295, nearly all journeys finish after the measured period. */
  static IntStream listSeeds() {
    return IntStream.concat(IntStream.range(0, SEED_COUNT), IntStream.of(295));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void verdictAndCountsAgreeWithTheServicesOwnLog(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    List<Failure> failures = new ArrayList<>(List.of(Failure.values()));
    failures.add(null);
    Incident incident =
        new Incident(
            failures.get(seed % failures.size()),
            drawOne(random, 100, 100, 35),
            random.nextInt(4) > 0);
    scenario = drawScenario(random, seed, incident);
    shop = new MockShop(loop, scenario.service().urls(), random.nextBoolean());

    RunResult result = runScenario(incident);

    assertThat(result.loss().requestCount()).isEqualTo(listMeasured(entry -> true).size());
    result.service().requestKinds().forEach(this::checkKind);
    assertThat(result.service().requestKinds())
        .map(ServiceResult.RequestKind::name)
        .containsExactly("fares", "orders");
    for (Population population : scenario.workload().populations()) {
      checkPopulation(population, result.populations().get(population.index()));
    }
    if (measureLostShare(originNanos + scenario.getTriggerStart().toNanos()) > 0.01) {
      // The fault has hit the later hops of steps that began before it.
      assertThat(result.verdict()).isEqualTo(Verdict.INVALID);
    } else {
      assertThat(result.invalidReasons()).as("%s", incident).isEmpty();
      checkVerdict(result.verdict());
    }
  }

  @Test
  @ExpectedToFail(
      value =
          "Without service.login, a token store's collapse looks like the expiry of a fixed token",
      withExceptions = AssertionError.class)
  void findsTheCollapseOfATokenStoreWithoutALogin() throws IOException {
    scenario =
        ScenarioDocument.parse(
                """
                service: {url: http://a.test, requests: [{path: "/prices?id={id}"}]}
                workload: {rate: 40}
                populations: [{name: apps, share: 1}]
                faults: [{at: 12s, type: command, start: [unused], stop: [unused], duration: 4s}]
                """,
                "fixed")
            .resolve();
    shop = new MockShop(loop, scenario.service().urls(), /* redirectsToLogin= */ false);

    RunResult result = runScenario(new Incident(Failure.COOKIES_REJECTED, 100, true));

    assertThat(result.verdict()).isEqualTo(Verdict.COLLAPSED);
  }

  private static int drawOne(SplittableRandom random, int... values) {
    return values[random.nextInt(values.length)];
  }

  private static Scenario drawScenario(SplittableRandom random, int seed, Incident incident) {
    boolean isStall = incident.failure() == null;
    int timeoutSeconds = drawOne(random, 1, 3, 20);
    String yaml =
        """
        seed: %d
        service:
          url: %s
          keys: {count: 50}
          login: login
          requests:
            - {name: login, method: POST, path: /login}
            - {name: fares, path: "/fares?%3$s", share: 0.6, expect: {body_excludes: %4$s}}
            - {name: orders, method: POST, path: "/orders?%3$s", share: 0.4, critical: true, expect: {body_excludes: %4$s}}
        workload: %5$s
        rider: {timeout: %6$ds, retries: %7$d, backoff: %8$dms}
        populations:
          - {name: people, share: 0.6, journey: buy, client_count: %9$d}
          - {name: apps, share: 0.3}
          - {name: bots, share: 0.1, unwelcome: true, rider: {timeout: 2s, retries: 1}}
        journeys:
          buy: [{request: fares, repeat: %10$d, think_time: %11$ds}, {request: orders}]
        duration: 1s
        recovery_window: 10s
        faults: [{at: 12s, type: command, start: [unused], stop: [unused], duration: %12$ds}]
        """
            .formatted(
                seed,
                random.nextBoolean() ? "http://a.test" : "[http://a.test, http://b.test]",
                "id={id}&journey={journey_id}&key={key}",
                MockShop.ERROR_TEXT,
                random.nextBoolean()
                    ? "{rate: %d}".formatted(RATE)
                    : "{rate_profile: [{at: 0s, rate: %1$d}, {at: 12s, rate: %1$d}, {at: 16s, rate: %2$d}]}"
                        .formatted(RATE, random.nextInt(RATE, RATE * 5 / 4)),
                timeoutSeconds,
                isStall ? 6 : random.nextInt(4),
                drawOne(random, 0, 100, 1000),
                drawOne(random, 5, 1000),
                random.nextInt(1, 3),
                drawOne(random, 0, 1, 14),
                isStall ? timeoutSeconds * drawOne(random, 1, 3) : 4);
    return ScenarioDocument.parse(yaml, "random").resolve();
  }

  private Population getPopulation(Entry entry) {
    return scenario.workload().populations().stream()
        .filter(
            each -> each.getClientId(Population.getClientIndex(entry.clientId)) == entry.clientId)
        .findFirst()
        .orElseThrow();
  }

  private boolean isLost(Entry entry) {
    return entry.answerNanos
        > entry.firstNanos + getPopulation(entry).rider().calls().timeout().toNanos();
  }

  private List<Entry> listMeasured(Predicate<Entry> filter) {
    return shop.getLog().stream()
        .filter(entry -> entry.firstNanos >= originNanos && entry.firstNanos < endNanos)
        .filter(filter)
        .toList();
  }

  private void checkKind(ServiceResult.RequestKind kind) {
    List<Entry> entries =
        listMeasured(entry -> entry.kind.equals(kind.name()) && !getPopulation(entry).unwelcome());
    assertThat(kind.requestCount()).as(kind.name()).isEqualTo(entries.size());
    assertThat(kind.lostRequests())
        .as(kind.name())
        .isEqualTo(entries.stream().filter(this::isLost).count());
    Map<Integer, Long> reportedCountsByStatus = new HashMap<>();
    kind.statuses()
        .forEach(
            (label, count) -> {
              if (Character.isDigit(label.charAt(0))) {
                reportedCountsByStatus.merge(
                    Integer.parseInt(label.substring(0, 3)), count, Long::sum);
              }
            });
    assertThat(reportedCountsByStatus)
        .isEqualTo(
            entries.stream()
                .flatMap(entry -> entry.statuses.stream())
                .collect(groupingBy(status -> status, counting())));
  }

  private void checkPopulation(Population population, PopulationResult actual) {
    List<Entry> entries = listMeasured(entry -> getPopulation(entry).equals(population));
    List<Entry> lost = entries.stream().filter(this::isLost).toList();
    assertThat(actual.requestCount()).as(population.name()).isEqualTo(entries.size());
    assertThat(actual.lostRequests()).as(population.name()).isEqualTo(lost.size());
    assertThat(actual.lostBookings()).isEqualTo(lost.stream().filter(MockShop::isOrder).count());
    if (population.journey() != null) {
      List<Entry> lastEntries =
          listJourneys().stream().map(journey -> journey.get(journey.size() - 1)).toList();
      List<Entry> answeredOrders =
          lastEntries.stream().filter(ServiceLogAgreementTest::isAnsweredOrder).toList();
      long soldOutCount = answeredOrders.stream().filter(entry -> entry.isSoldOut).count();
      assertThat(actual.journeyCount()).isEqualTo(lastEntries.size());
      assertThat(actual.soldOutJourneys()).isEqualTo(soldOutCount);
      assertThat(actual.finishedJourneys()).isEqualTo(answeredOrders.size() - soldOutCount);
      assertThat(actual.lostJourneys()).isEqualTo(lastEntries.size() - answeredOrders.size());
    }
  }

  private static boolean isAnsweredOrder(Entry entry) {
    return MockShop.isOrder(entry) && entry.answerNanos != Long.MAX_VALUE;
  }

  /**
   * Returns the entries of each journey that began before the end, and had not ended by time zero.
   */
  private List<List<Entry>> listJourneys() {
    return shop.getLog().stream()
        .filter(entry -> getPopulation(entry).journey() != null)
        .collect(groupingBy(entry -> entry.journeyId))
        .values()
        .stream()
        .filter(
            journey ->
                journey.get(0).firstNanos < endNanos
                    && journey.get(journey.size() - 1).firstNanos >= originNanos)
        .toList();
  }

  /** Returns the entries of welcome riders in the 10 s before {@code timeNanos}. */
  private List<Entry> listWelcomeBefore(long timeNanos) {
    return listMeasured(
        entry ->
            entry.firstNanos >= timeNanos - PERIOD_NANOS
                && entry.firstNanos < timeNanos
                && !getPopulation(entry).unwelcome());
  }

  private double measureLostShare(long timeNanos) {
    List<Entry> entries = listWelcomeBefore(timeNanos);
    return (double) entries.stream().filter(this::isLost).count() / entries.size();
  }

  /** The log settles the verdict, except near its thresholds of 90% and 50%. */
  private void checkVerdict(Verdict verdict) {
    if (listWelcomeBefore(endNanos).stream()
        .allMatch(entry -> entry.answerNanos == Long.MAX_VALUE)) {
      assertThat(verdict).isEqualTo(Verdict.COLLAPSED);
    } else if (measureLostShare(endNanos) > 0.2
        || backlogAtEndNanos > scenario.rider().calls().timeout().toNanos()) {
      assertThat(verdict).isIn(Verdict.COLLAPSED, Verdict.DEGRADED);
    } else {
      long windowEndNanos =
          originNanos + scenario.getTriggerEnd().plus(scenario.recoveryWindow()).toNanos();
      boolean hasLateLoss =
          shop.getLog().stream()
              .anyMatch(
                  entry ->
                      entry.firstNanos >= windowEndNanos
                          && !getPopulation(entry).unwelcome()
                          && isLost(entry));
      assertThat(verdict == Verdict.RECOVERED || hasLateLoss)
          .as("recovered without a late loss, got %s", verdict)
          .isTrue();
    }
  }

  private RunResult runScenario(Incident incident) throws IOException {
    try (EventLogWriter events =
            new EventLogWriter(
                directory,
                0,
                RunDescriptions.describeRun(scenario, ServiceSpec.CONTROLS, true, 1, 1));
        RiderHistoryWriter history = new RiderHistoryWriter(directory, 0)) {
      LoadGenerator generator =
          new LoadGenerator(
              loop,
              StepCaller.wrapClients(loop, shop.createClients()),
              scenario,
              ServiceSpec.CONTROLS,
              KeyPartition.ALL_KEYS,
              history);
      RunContext context =
          new RunContext(
              loop,
              new DirectLoad(generator),
              HostGroup.SINGLE_HOST,
              new RunRecorder(loop, events::writeEvent));
      CompletableFuture<Void> run =
          new RunSequence(scenario, ServiceSpec.CONTROLS, context, ProgressListener.SILENT)
              .run(new ShopUnderTest(context, incident));
      assertThat(world.runUntil(run::isDone, HOURS.toNanos(1))).isTrue();
      run.join();
    }
    return RunChecker.checkRun(List.of(directory));
  }

  /** Notes the bounds of the measured period, by which the log is filtered. */
  private final class DirectLoad implements LoadControl {
    private final LoadGenerator generator;

    DirectLoad(LoadGenerator generator) {
      this.generator = generator;
    }

    @Override
    public void setMembership(ChainMembership membership) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void warmUp(WarmUpLoad load, Runnable onFinished) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void startMeasuring(long timeNanos) {
      originNanos = timeNanos;
      generator.startMeasuring(timeNanos);
    }

    @Override
    public LoadCounts getCounts() {
      return generator.getCounts();
    }

    @Override
    public void endMeasurementAt(long timeNanos, Runnable onDecided) {
      endNanos = timeNanos;
      loop.schedule(timeNanos - loop.nanoTime(), () -> backlogAtEndNanos = shop.getBacklogNanos());
      generator.endMeasurementAt(timeNanos, onDecided);
    }

    @Override
    public void stopAt(long timeNanos, Runnable onFinished) {
      generator.stopAt(timeNanos, onFinished);
    }

    @Override
    public void readBack(Runnable onDone) {
      generator.readBack(onDone);
    }
  }

  private final class ShopUnderTest implements SystemUnderTest {
    private final RunContext context;
    private final Incident incident;

    ShopUnderTest(RunContext context, Incident incident) {
      this.context = context;
      this.incident = incident;
    }

    @Override
    public List<Step> listPreparationSteps() {
      return List.of();
    }

    @Override
    public CompletableFuture<Void> runFault(int faultIndex, Fault fault) {
      context
          .recorder()
          .recordEvent(
              time ->
                  new Event.FaultStarted(
                      time,
                      faultIndex,
                      fault.type(),
                      fault.describeTarget(),
                      List.of(),
                      List.of(),
                      fault.factor(),
                      0,
                      false));
      if (incident.failure() == null) {
        shop.limitCapacity(LIMITED_CAPACITY, fault.duration().toNanos());
      } else {
        shop.startFailure(incident.failure(), incident.failingPercent());
      }
      return Futures.sleep(loop, fault.duration().toNanos())
          .thenRun(
              () -> {
                if (!incident.isLasting()) {
                  shop.stopFailure();
                }
                context.recorder().recordEvent(time -> new Event.FaultEnded(time, faultIndex));
              });
    }

    @Override
    public CompletableFuture<Void> runAction(int actionIndex, Action action) {
      throw new UnsupportedOperationException();
    }

    @Override
    public List<String> listActiveFaults() {
      return List.of();
    }

    @Override
    public List<Step> listFinalSteps() {
      return List.of(
          new Step(
              "closing the history",
              RunSequence.getStepTimeout(scenario),
              () -> Futures.call(context.load()::readBack)));
    }
  }
}
