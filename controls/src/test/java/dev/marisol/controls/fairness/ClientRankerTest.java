package dev.marisol.controls.fairness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.marisol.controls.ManualClock;
import dev.marisol.controls.Priority;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class ClientRankerTest {
  private static final long BOT = 1;
  private static final long OFFICE = 2;
  private static final long PERSON = 3;

  private final ManualClock clock = new ManualClock();
  private final ClientRanker ranker = createRanker(Instant.EPOCH);
  private long nextClientId = 1000;

  @Test
  void demotesHeavyClientOnlyMildlyUntilRequestIsShed() {
    sendRequests(PERSON, 1);
    sendRequests(BOT, ClientRanker.DEFAULT_BURST_COUNT - 1);
    assertThat(ranker.rankRequest(BOT, Priority.CRITICAL)).isEqualTo(Priority.CRITICAL);
    assertThat(ranker.rankRequest(BOT, Priority.CRITICAL)).isEqualTo(Priority.ofDemotion(1));

    recordSheds(BOT, 20);
    assertThat(ranker.predictPriority(BOT, Priority.NORMAL).getDemotion()).isGreaterThan(1);

    clock.advance(Duration.ofSeconds(3));
    assertThat(ranker.predictPriority(BOT, Priority.NORMAL)).isEqualTo(Priority.ofDemotion(1));
  }

  @Test
  void keepsHeavyClientDemotedFromTheFirstShed() {
    sendRequests(ClientIds.ANONYMOUS, 1000);
    sendRequests(BOT, 50);
    clock.advance(Duration.ofSeconds(1));

    recordSheds(BOT, 1);

    assertThat(ranker.rankRequest(BOT, Priority.NORMAL).getDemotion()).isGreaterThan(1);
  }

  @Test
  void ranksHeaviestClientLowest() {
    sendRequests(BOT, 5000);
    sendRequests(OFFICE, 100);
    sendRequests(PERSON, 2);
    recordSheds(BOT, 100);

    List<Integer> levels =
        LongStream.of(BOT, OFFICE, ClientIds.ANONYMOUS, nextClientId, PERSON)
            .mapToObj(clientId -> ranker.rankRequest(clientId, Priority.NORMAL).level())
            .toList();

    assertThat(levels).isSorted().doesNotHaveDuplicates();
  }

  @Test
  void forgetsClientThatHasStopped() {
    sendRequests(BOT, 1000);
    clock.advance(Duration.ofSeconds(60));
    sendRequests(PERSON, 1);

    assertThat(ranker.predictPriority(BOT, Priority.CRITICAL)).isEqualTo(Priority.CRITICAL);
  }

  @Test
  void keepsEveryPriorityOfOnlyClient() {
    for (int index = 0; index < 1000; index++) {
      assertThat(ranker.rankRequest(OFFICE, Priority.NORMAL)).isEqualTo(Priority.NORMAL);
      ranker.recordShed(OFFICE);
    }
  }

  @Test
  void keepsPriorityIfAllClientsAreEquallyHeavy() {
    for (int second = 0; second < 3; second++) {
      sendRequests(BOT, 1000);
      sendRequests(OFFICE, 700);
      recordSheds(BOT, 50);
      clock.advance(Duration.ofSeconds(1));
    }

    assertThat(ranker.rankRequest(BOT, Priority.NORMAL)).isEqualTo(Priority.NORMAL);
    assertThat(ranker.rankRequest(OFFICE, Priority.CRITICAL)).isEqualTo(Priority.CRITICAL);
  }

  @Test
  void keepsLongJourneyAheadOfBotsThatChangeIdentity() {
    for (int step = 0; step < 100; step++) {
      for (int index = 0; index < 1000; index++) {
        ranker.rankRequest(++nextClientId, Priority.NORMAL);
        ranker.recordShed(nextClientId);
      }
      Priority botPriority = ranker.rankRequest(++nextClientId, Priority.NORMAL);
      Priority priority = ranker.rankRequest(PERSON, Priority.NORMAL);
      assertThat(step == 0 || priority.level() > botPriority.level()).isTrue();
      clock.advance(Duration.ofMillis(100));
    }
  }

  @Property(tries = 10, seed = "1")
  void floodOfNewClientsNeitherHidesHeavyClientNorDemotesLightOne(
      @ForAll long firstClientId,
      @ForAll @IntRange(min = 100, max = 2000) int clientsPerBotRequest) {
    ClientRanker floodedRanker = createRanker(Instant.EPOCH);
    long botId = ClientIds.hashText("bot");
    int demotedCount = 0;
    for (int index = 0; index < 300_000; index++) {
      demotedCount +=
          floodedRanker.rankRequest(firstClientId + index, Priority.NORMAL).isDemoted() ? 1 : 0;
      if (index % clientsPerBotRequest == 0) {
        floodedRanker.rankRequest(botId, Priority.NORMAL);
        clock.advance(Duration.ofMillis(10));
      }
    }

    assertThat(demotedCount).isZero();
    assertThat(floodedRanker.rankRequest(botId, Priority.NORMAL).isDemoted()).isTrue();
  }

  @Test
  void ordersLightClientsAlikeOnEveryServerForOneHour() {
    List<Priority> priorities = rankClients(ranker);

    assertThat(rankClients(createRanker(Instant.EPOCH.plusSeconds(3000)))).isEqualTo(priorities);
    assertThat(rankClients(createRanker(Instant.EPOCH.plusSeconds(4000)))).isNotEqualTo(priorities);
  }

  @Test
  void keepsExemptAndBackgroundPrioritiesAndRanksCriticalRequestsHigher() {
    sendRequests(PERSON, 1);
    sendRequests(BOT, 1000);
    recordSheds(BOT, 100);

    assertThat(ranker.rankRequest(BOT, Priority.CRITICAL).getDemotion())
        .isBetween(2, ranker.rankRequest(BOT, Priority.NORMAL).getDemotion() - 1);
    assertThat(ranker.rankRequest(BOT, Priority.EXEMPT)).isEqualTo(Priority.EXEMPT);
    assertThat(ranker.rankRequest(BOT, Priority.BACKGROUND)).isEqualTo(Priority.BACKGROUND);
  }

  @Test
  void rejectsBurstCountOutOfRange() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new ClientRanker(0, clock, InstantSource.system()))
        .withMessage("burstCount must be in [1, 4096], got 0");
  }

  private ClientRanker createRanker(Instant now) {
    return new ClientRanker(ClientRanker.DEFAULT_BURST_COUNT, clock, InstantSource.fixed(now));
  }

  private static List<Priority> rankClients(ClientRanker ranker) {
    return LongStream.rangeClosed(1, 50)
        .mapToObj(clientId -> ranker.rankRequest(clientId, Priority.NORMAL))
        .toList();
  }

  private void sendRequests(long clientId, int count) {
    for (int index = 0; index < count; index++) {
      ranker.rankRequest(clientId, Priority.NORMAL);
    }
  }

  private void recordSheds(long clientId, int count) {
    for (int index = 0; index < count; index++) {
      ranker.recordShed(clientId);
    }
  }
}
