package dev.marisol.peers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.retry.Backoff;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Eviction;
import dev.marisol.services.settings.Inventory;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.tier.AdmissionPolicy;
import dev.marisol.services.tier.AdmissionPolicy.Ticket;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PeerPresetsTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long SECOND = 1_000 * MILLISECOND;
  private static final Topology TOPOLOGY = new Topology(1, 2, 1, 1, 3);
  private static final Message READ = new RiderRequest.ReadAvailability(1);
  private static final Message BOOKING = new RiderRequest.BookSeat(1, "b", 1, 1);
  private static final RequestContext CONTEXT = RequestContext.DEFAULT;

  private final SimulatedWorld world = new SimulatedWorld(1, TOPOLOGY.countNodes());

  @ParameterizedTest
  @CsvSource({"netflix,max_queue_ms", "resilience4j,read_queue_ms", "sentinel,read_queue_ms"})
  void shedsReadsAtTheLimitButAdmitsBookings(String name, String limitKey) {
    AdmissionPolicy policy =
        createPreset(name, Map.of(name + "." + limitKey, "495")).createStagePolicy();

    List<Ticket> tickets = admitUntilShed(policy);

    assertThat(tickets).hasSize(500);
    assertThat(policy.tryAdmit(BOOKING, CONTEXT)).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"netflix", "resilience4j", "sentinel"})
  void releasesThePermitForEveryOutcome(String name) {
    AdmissionPolicy policy = createPreset(name, Map.of()).createStagePolicy();
    List<Ticket> tickets = admitUntilShed(policy);

    tickets.get(0).onSuccess();
    tickets.get(1).onDrop();
    tickets.get(2).onIgnore();

    assertThat(admitUntilShed(policy)).hasSize(3);
  }

  @Test
  void refreshesDoNotDisplaceReads() {
    AdmissionPolicy policy = createPreset("resilience4j", Map.of()).createStagePolicy();
    RequestContext refresh = CONTEXT.withPriority(Priority.BACKGROUND);
    for (int count = 0; count < 10; count++) {
      assertThat(policy.tryAdmit(READ, refresh)).isNotNull();
    }
    assertThat(policy.tryAdmit(READ, refresh)).isNull();
    assertThat(admitUntilShed(policy)).hasSize(45);
  }

  @Test
  void minQueueLengthOverridesAShorterDelay() {
    PeerPreset preset = createPreset("netflix", Map.of("netflix.min_queue_length", "300"));

    assertThat(admitUntilShed(preset.createStagePolicy())).hasSize(305);
  }

  @Test
  void netflixClientLimitIsOptional() {
    PeerPreset limited = createPreset("netflix", Map.of("netflix.client_limit", "true"));

    assertThat(admitUntilShed(limited.createShardPolicy(0))).hasSize(45);
    assertThat(createPreset("netflix", Map.of()).createShardPolicy(0))
        .isSameAs(AdmissionPolicy.UNLIMITED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"aimd", "vegas", "gradient", "gradient2"})
  void netflixLowersItsLimitWhenLatencyRisesOnTheLoopClock(String algorithm) {
    Map<String, String> parameters =
        Map.of(
            "netflix.algorithm",
            algorithm,
            "netflix.max_queue_ms",
            "200",
            "netflix.min_queue_ms",
            "5",
            "netflix.target_queue_ms",
            "10",
            "netflix.rtt_tolerance",
            "1");
    AdmissionPolicy policy = createPreset("netflix", parameters).createStagePolicy();
    for (int count = 0; count < 50; count++) {
      policy.tryAdmit(READ, CONTEXT).onSuccess();
    }
    List<Ticket> tickets = admitUntilShed(policy);

    world.runFor(SECOND);
    tickets.forEach(Ticket::onSuccess);

    assertThat(admitUntilShed(policy)).hasSizeLessThan(tickets.size());
  }

  @ParameterizedTest
  @ValueSource(strings = {"aimd", "vegas", "gradient", "gradient2"})
  void netflixStaysUnderMaxQueueWhenTargetQueueIsLonger(String algorithm) {
    AdmissionPolicy policy =
        createPreset("netflix", Map.of("netflix.algorithm", algorithm)).createStagePolicy();
    List<Ticket> tickets = admitUntilShed(policy);

    tickets.forEach(Ticket::onSuccess);

    assertThat(admitUntilShed(policy)).hasSizeLessThanOrEqualTo(tickets.size());
  }

  @ParameterizedTest
  @ValueSource(strings = {"resilience4j", "sentinel"})
  void breakerOpensForReadsOnly(String name) {
    AdmissionPolicy policy = createOpenBreaker(name);

    assertThat(policy.tryAdmit(READ, CONTEXT)).isNull();
    assertThat(policy.tryAdmit(BOOKING, CONTEXT)).isNotNull();
  }

  @Test
  void resilience4jBreakerReopensOnTheLoopClock() {
    AdmissionPolicy policy = createOpenBreaker("resilience4j");

    world.runFor(61 * SECOND);

    assertThat(policy.tryAdmit(READ, CONTEXT)).isNotNull();
  }

  @Test
  void refusesToSimulateOnlyTheSentinelBreaker() {
    Map<String, String> parameters =
        Map.of("sentinel.breaker", "true", "resilience4j.breaker", "true");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> PeerPresets.validateSimulation(ControlSet.parse("sentinel"), parameters))
        .withMessageContaining("sentinel.breaker");
    assertThatNoException()
        .isThrownBy(
            () -> PeerPresets.validateSimulation(ControlSet.parse("resilience4j"), parameters));
    assertThatNoException()
        .isThrownBy(() -> PeerPresets.validateSimulation(ControlSet.parse("on"), parameters));
  }

  @ParameterizedTest
  @CsvSource({
    "netflix.algoritm,vegas",
    "netflix.algorithm,cubic",
    "netflix.booking_share,1.5",
    "netflix.min_queue_ms,59999",
    "resilience4j.read_queue_ms,NaN",
    "resilience4j.read_queue_ms,ten",
    "sentinel.breaker,yes"
  })
  void namesTheKeyOfABadParameter(String key, String value) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> PeerPresets.validateParameters(Map.of(key, value)))
        .withMessageContaining(key);
  }

  @ParameterizedTest
  @ValueSource(strings = {"netflix", "on-with-netflix", "resilience4j", "industry", "sentinel"})
  void defaultsSuitEveryRiderTimeout(String name) {
    for (long timeoutMillis : List.of(1L, 100L, 400L, 60_000L)) {
      AdmissionPolicy policy =
          createPreset(name, Map.of(), timeoutMillis * MILLISECOND).createStagePolicy();

      assertThat(policy.tryAdmit(READ, CONTEXT)).isNotNull();
    }
  }

  @Test
  void ignoresKeysOfOtherControls() {
    assertThatNoException()
        .isThrownBy(() -> PeerPresets.validateParameters(Map.of("admission.tolerance", "x")));
  }

  private AdmissionPolicy createOpenBreaker(String name) {
    Map<String, String> parameters =
        Map.of(
            name + ".breaker", "true",
            name + ".breaker_min_calls", "1",
            name + ".breaker_open_ms", "60000");
    AdmissionPolicy policy = createPreset(name, parameters).createShardPolicy(0);
    policy.tryAdmit(READ, CONTEXT).onDrop();
    return policy;
  }

  private static List<Ticket> admitUntilShed(AdmissionPolicy policy) {
    return Stream.generate(() -> policy.tryAdmit(READ, CONTEXT))
        .limit(100_000)
        .takeWhile(Objects::nonNull)
        .toList();
  }

  private PeerPreset createPreset(String name, Map<String, String> parameters) {
    return createPreset(name, parameters, SECOND);
  }

  private PeerPreset createPreset(
      String name, Map<String, String> parameters, long riderTimeoutNanos) {
    ChainSettings.Calls calls = new ChainSettings.Calls(SECOND, 0, Backoff.NONE);
    ChainSettings.Stage stage = new ChainSettings.Stage(1000, 5 * MILLISECOND, 100, SECOND);
    ChainSettings settings =
        new ChainSettings(
            1,
            TOPOLOGY,
            new Inventory(2, 2, 2),
            riderTimeoutNanos,
            calls,
            calls,
            stage,
            stage,
            stage,
            stage,
            new ChainSettings.Cache(SECOND, SECOND, true, 10, Eviction.LRU, SECOND),
            ControlSet.parse(name),
            parameters,
            /* hasHttp1Riders= */ false);
    return PeerPresets.create(
        Objects.requireNonNull(settings.controls().peer()),
        settings,
        TOPOLOGY.getStoreIndex(0, 0),
        world.getLoop());
  }
}
