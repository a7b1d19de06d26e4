package dev.marisol.testbed.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PopulationReaderTest {
  private static final ScenarioDocument DOCUMENT =
      ScenarioDocument.parse(
          """
          rider: {timeout: 2s}
          populations:
            - {name: people, share: 0.5, journey: buy}
            - {name: bots, share: 0.5, client_count: 200,
               rider: {cooperative: false, retries: 15, backoff: 500ms}}
          journeys:
            buy:
              - {request: availability, repeat: 3, think_time: 500ms}
              - {request: booking}
          faults: [{at: 20s, type: surge, population: bots, factor: 9, duration: 5s}]
          """,
          "sale.yaml");

  @Test
  void fillsInTheDefaultsAndScalesTheClients() {
    Scenario scenario = DOCUMENT.withAssignment("scale=0.1").resolve();
    Population people = scenario.workload().populations().get(0);
    Population bots = scenario.workload().populations().get(1);

    assertThat(people.rider()).isEqualTo(scenario.rider());
    assertThat(people.clientCount()).isEqualTo(100_000);
    assertThat(people.maxWait()).isEqualTo(Duration.ofMinutes(10));
    assertThat(bots.rider().calls().timeout()).isEqualTo(Duration.ofSeconds(2));
    assertThat(bots.rider().calls().retries()).isEqualTo(15);
    assertThat(bots.clientCount()).isEqualTo(20);
    assertThat(bots.maxWait()).isZero();
    assertThat(scenario.workload().bookingShare()).isCloseTo(0.125 + 0.005, within(1e-12));
    assertThat(scenario.workload().getMaxJourneyDuration()).isEqualTo(Duration.ofMillis(1500));
  }

  @Test
  void weighsASurgeByTheShareOfItsPopulation() {
    Scenario scenario = DOCUMENT.resolve();

    assertThat(OfferedLoad.fromScenario(scenario).getPeakRate()).isEqualTo(5 * 45_000);
    assertThat(scenario.faults().get(0).getLabel()).isEqualTo("surge bots");
  }

  @Test
  void loadsTheEffectiveScenarioToAnEqualOne() {
    Scenario scenario = DOCUMENT.withAssignment("scale=0.1").resolve();

    assertThat(ScenarioDocument.parse(scenario.yaml(), "effective").resolve()).isEqualTo(scenario);
  }

  @Test
  void runsUntilTheJourneysOfTheTriggerHaveEnded() {
    Scenario scenario = DOCUMENT.withAssignment("journeys.buy.0.think_time=20s").resolve();

    assertThat(scenario.getRelapseDelay()).isEqualTo(Duration.ofSeconds(60));
  }

  @Test
  void refusesABookingShareThatNoPopulationUses() {
    ScenarioDocument document =
        DOCUMENT
            .withAssignment("populations.1.booking_share=0")
            .withAssignment("workload.booking_share=0.2");

    assertThatThrownBy(document::rejectIneffectiveOverrides)
        .hasMessageContaining("workload.booking_share has no effect");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          populations.0.share=0.4 | populations must have shares that add up to 1 (their sum is 0.9)
          populations.0.share=null | populations.0.share must be a number from 0 to 1
          populations.0.name=bots | populations.1.name must differ
          populations.0.journey=sell | populations.0.journey must be one of buy, got "sell"
          journeys.buy=null | populations.0.journey must name an entry of journeys
          populations.0.clients=4 | unknown key populations.0.clients
          populations.0.booking_share=0.1 | booking_share must not be set together with journey
          populations.1.client_count=0 | populations.1.client_count must be an integer from 1
          populations.1.identity=new | must be one of stable, per_request
          populations.1.rider.retries=16 | populations.1.rider.retries must be an integer from 0 to 15
          populations.1.rider.protocol=http1 | unknown key populations.1.rider.protocol
          rider.retries=16 | --set: rider.retries must be
          populations.0.refreshes=21 | populations.0.refreshes must be an integer from 0 to 20
          populations=[{name: a, share: 1, unwelcome: true}] | is not unwelcome
          journeys.buy=[] | journeys.buy must have 1 to 200 requests
          journeys.buy.0.repeat=200 | journeys.buy must have 1 to 200 requests
          journeys.buy.0.think_time=21m | add up to at most
          journeys.buy.0.think_time={min: 2s, max: 1s} | think_time.max must be a duration from 2s
          journeys.buy.1.request=pay | must be one of availability, booking, got "pay"
          faults.0.population=robots | faults.0.population must be one of people, bots
          faults.0.factor=500 | faults.0.factor must keep the rate at or below
          """)
  void namesTheKeyOfAnInvalidValue(String assignment, String expectedMessage) {
    assertThatThrownBy(() -> DOCUMENT.withAssignment(assignment).resolve())
        .isInstanceOf(ScenarioException.class)
        .hasMessageContaining(expectedMessage);
  }
}
