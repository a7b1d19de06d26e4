package dev.marisol.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.sun.management.ThreadMXBean;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.settings.Cells;
import dev.marisol.testbed.scenario.KeyDistribution;
import dev.marisol.testbed.scenario.OfferedLoad;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArrivalStreamTest {
  private static final long SECOND = 1_000_000_000;

  private static Scenario parseScenario(String yaml) {
    return ScenarioDocument.parse(yaml, "test").resolve();
  }

  private static List<Arrival> listArrivals(Scenario scenario, long endNanos, long stepNanos) {
    return listArrivals(
        new ArrivalSources(scenario, KeyPartition.ALL_KEYS, LoopShare.ALL_REQUESTS),
        endNanos,
        stepNanos);
  }

  private static List<Arrival> listArrivals(ArrivalSources sources, long endNanos, long stepNanos) {
    Scenario scenario = sources.getScenario();
    ArrivalStream stream =
        new ArrivalStream(
            sources, OfferedLoad.fromScenario(scenario), LoadSeeds.getArrivalSeed(scenario));
    List<Arrival> arrivals = new ArrayList<>();
    for (long horizonNanos = stepNanos; horizonNanos <= endNanos; horizonNanos += stepNanos) {
      for (Arrival next; (next = stream.findNext(horizonNanos)) != null; ) {
        arrivals.add(next);
      }
    }
    return arrivals;
  }

  private static List<Arrival> listArrivals(String yaml, int seconds) {
    return listArrivals(parseScenario(yaml), seconds * SECOND, SECOND);
  }

  private static double countArrivals(List<Arrival> arrivals, Predicate<Arrival> predicate) {
    return (double) arrivals.stream().filter(predicate).count();
  }

  @ParameterizedTest
  @CsvSource({"0.2, 20000, 5", "750, 200, 1", "1500, 100, 1", "45000, 4, 1"})
  void matchesTheConfiguredRate(double rate, int seconds, double tolerancePercent) {
    assertThat((double) listArrivals("workload: {rate: " + rate + "}", seconds).size())
        .isCloseTo(rate * seconds, withinPercentage(tolerancePercent));
  }

  @ParameterizedTest
  @CsvSource({"1, 5", "3, 3", "7, 2", "20, 2"})
  void cellsChangeNoArrivalAndGiveEachGeneratorAnEvenShareOfFewCells(
      int generatorCount, int maxCellCount) {
    String yaml = "topology: {gateways: 31, booking_nodes: 33, cells: %d}";
    Scenario scenario = parseScenario(yaml.formatted(5));
    List<Arrival> expected = listArrivals(yaml.formatted(1), 1);
    List<Arrival> arrivals = new ArrayList<>();
    Map<Integer, Integer> generatorsByKey = new HashMap<>();

    for (int index = 0; index < generatorCount; index++) {
      KeyPartition partition = new KeyPartition(index, generatorCount);
      List<Arrival> own =
          listArrivals(
              new ArrivalSources(scenario, partition, LoopShare.ALL_REQUESTS), SECOND, SECOND);
      assertThat(own.size()).isCloseTo(expected.size() / generatorCount, withinPercentage(12));
      assertThat(
              own.stream()
                  .map(Arrival::key)
                  .map(new Cells(scenario.topology())::getCellOfKey)
                  .distinct())
          .hasSizeLessThanOrEqualTo(maxCellCount);
      for (Arrival arrival : own) {
        assertThat(generatorsByKey.put(arrival.key(), index)).isIn(null, index);
      }
      arrivals.addAll(own);
    }

    Comparator<Arrival> order = Comparator.comparingLong(Arrival::requestId);
    assertThat(arrivals.stream().sorted(order).toList())
        .isEqualTo(expected.stream().sorted(order).toList());
  }

  @Test
  void gapsAreExponential() {
    List<Arrival> arrivals = listArrivals("workload: {rate: 1000}", 100);
    double longGapCount =
        (double)
            IntStream.range(1, arrivals.size())
                .mapToLong(i -> arrivals.get(i).timeNanos() - arrivals.get(i - 1).timeNanos())
                .filter(gapNanos -> gapNanos > 2_000_000)
                .count();
    assertThat(longGapCount / arrivals.size()).isCloseTo(Math.exp(-2), withinPercentage(3));
  }

  @Test
  void keysFollowTheirDistribution() {
    Scenario scenario =
        parseScenario("{inventory: {trains: 200, days: 70}, workload: {rate: 500000}}");
    KeyDistribution keys = scenario.createKeyDistribution();
    int[] counts = new int[scenario.inventory().countKeys()];
    listArrivals(scenario, SECOND, SECOND).forEach(arrival -> counts[arrival.key()]++);
    double chiSquared = 0;
    for (int key = 0; key < counts.length; key++) {
      double expectedCount = 5e5 * keys.getProbability(key);
      chiSquared += Math.pow(counts[key] - expectedCount, 2) / expectedCount;
    }
    // The mean is the number of keys, and the standard deviation is 1.3% of it.
    assertThat(chiSquared).isCloseTo(counts.length, withinPercentage(5));
  }

  @Test
  void dependsOnTheSeedAndNotOnWhenItIsRead() {
    Scenario scenario = parseScenario("workload: {rate: 2000}");
    assertThat(listArrivals(scenario, SECOND, SECOND / 1000))
        .isEqualTo(listArrivals(scenario, SECOND, SECOND))
        .isNotEqualTo(listArrivals("{seed: 2, workload: {rate: 2000}}", 1));
  }

  @ParameterizedTest
  @CsvSource({
    "2, 1, 1400, 120, 0.8",
    "7, 3, 1400, 120, 0.8",
    "33, 1, 1400, 120, 3",
    "5, 2, 100000, 2, 0",
    "9, 4, 2, 2, 1"
  })
  void generatorsAndLoopsDivideTheSameArrivals(
      int generatorCount, int loopCount, int trainCount, int dayCount, double skew) {
    String yaml =
        """
        inventory: {trains: %d, days: %d}
        workload: {rate_profile: [{at: 0s, rate: 500}, {at: 2s, rate: 9000}], train_skew: %s}
        faults:
          - {at: 1s, type: surge, duration: 1s, factor: 3, train: 1, share: 0.45}
          - {at: 1500ms, type: release, day: 1, factor: 2, share: 0.6, duration: 1s}
          - {at: 2s, type: surge, factor: 1.5, skew: 0, duration: 500ms}
        """;
    Scenario scenario = parseScenario(yaml.formatted(trainCount, dayCount, skew));
    List<Arrival> expected = listArrivals(scenario, 3 * SECOND, SECOND);
    List<Arrival> actual = new ArrayList<>();
    Map<Integer, Integer> generatorsByKey = new HashMap<>();
    for (int generator = 0; generator < generatorCount; generator++) {
      for (int loop = 0; loop < loopCount; loop++) {
        var sources =
            new ArrivalSources(
                scenario,
                new KeyPartition(generator, generatorCount),
                new LoopShare(loop, loopCount));
        List<Arrival> arrivals = listArrivals(sources, 3 * SECOND, SECOND);
        assertThat(arrivals).isSortedAccordingTo(Comparator.comparingLong(Arrival::timeNanos));
        for (Arrival arrival : arrivals) {
          generatorsByKey.putIfAbsent(arrival.key(), generator);
          assertThat(generatorsByKey.get(arrival.key())).isEqualTo(generator);
        }
        actual.addAll(arrivals);
      }
    }
    actual.sort(Comparator.comparingLong(Arrival::requestId));
    expected.sort(Comparator.comparingLong(Arrival::requestId));
    assertThat(actual).hasSizeGreaterThan(30_000).isEqualTo(expected);
    assertThat(actual.stream().mapToLong(Arrival::requestId).distinct().count())
        .isEqualTo(actual.size());
  }

  @ParameterizedTest
  @CsvSource({"1400, 120, 0.8", "1400, 120, 0", "500000, 1, 0.8"})
  void givesThirtyTwoGeneratorsEvenShares(int trainCount, int dayCount, double skew) {
    String yaml = "{inventory: {trains: %d, days: %d}, workload: {rate: 320000, train_skew: %s}}";
    Scenario scenario = parseScenario(yaml.formatted(trainCount, dayCount, skew));
    for (int index = 0; index < 32; index++) {
      var sources =
          new ArrivalSources(scenario, new KeyPartition(index, 32), LoopShare.ALL_REQUESTS);
      assertThat(listArrivals(sources, SECOND, SECOND).size()).isBetween(9000, 11_000);
    }
  }

  @Test
  void dividesTheRequestsForOneKeyEvenlyAmongLoops() {
    Scenario scenario = parseScenario("{inventory: {trains: 1, days: 1}, workload: {rate: 40000}}");
    for (int index = 0; index < 4; index++) {
      var sources = new ArrivalSources(scenario, KeyPartition.ALL_KEYS, new LoopShare(index, 4));
      assertThat(listArrivals(sources, SECOND, SECOND).size()).isBetween(9500, 10_500);
    }
  }

  @Test
  void arrivalsBeforeASurgeDoNotDependOnIt() {
    String surge = "faults: [{at: 1s, type: surge, duration: 1s, factor: 9, train: 1, share: 0.5}]";
    assertThat(listArrivals(surge, 1)).isEqualTo(listArrivals("faults: []", 1));
  }

  @Test
  void followsRampAndOverlappingSurgesWithHotTrain() {
    String yaml =
        """
        workload: {rate_profile: [{at: 0s, rate: 2000}, {at: 2s, rate: 10000}]}
        faults:
          - {at: 3s, type: surge, duration: 2s, factor: 2}
          - {at: 4s, type: surge, duration: 1s, factor: 3, train: 900, share: 0.5}
        """;
    List<Arrival> arrivals = listArrivals(yaml, 6);
    double[] expectedRates = {4_000, 8_000, 10_000, 20_000, 60_000, 10_000};
    for (int index = 0; index < expectedRates.length; index++) {
      long second = index;
      assertThat(countArrivals(arrivals, arrival -> arrival.timeNanos() / SECOND == second))
          .isCloseTo(expectedRates[index], withinPercentage(5));
    }
    assertThat(countArrivals(arrivals, arrival -> arrival.key() == 900 * 120))
        .isCloseTo(30_000, withinPercentage(3));
    assertThat(OfferedLoad.fromScenario(parseScenario(yaml)).getPeakRate()).isEqualTo(60_000);
  }

  @Test
  void halfOfTheBookingsNameASeat() {
    List<Arrival> arrivals = listArrivals("workload: {booking_share: 0.2}", 2);
    assertThat(countArrivals(arrivals, Arrival::booking)).isCloseTo(18_000, withinPercentage(3));
    assertThat(countArrivals(arrivals, arrival -> arrival.seat() != BookSeat.ANY_SEAT))
        .isCloseTo(9_000, withinPercentage(4));
  }

  @Test
  void releasedDayHasNoRequestsBeforeAndItsShareDuringTheRelease() {
    List<Arrival> arrivals =
        listArrivals(
            """
   workload: {rate: 10000, booking_share: 0}
   faults: [{at: 2s, type: release, day: 1, factor: 4, share: 0.6, booking_share: 0.1, duration: 1s}]
   """,
            4);
    List<Arrival> ofDay = arrivals.stream().filter(arrival -> arrival.key() % 120 == 1).toList();

    assertThat(ofDay).noneMatch(arrival -> arrival.timeNanos() < 2 * SECOND);
    assertThat(countArrivals(ofDay, arrival -> arrival.timeNanos() / SECOND == 2))
        .isCloseTo(24_000, withinPercentage(3));
    assertThat(countArrivals(arrivals, Arrival::booking)).isCloseTo(2_400, withinPercentage(8));
    assertThat(countArrivals(ofDay, arrival -> arrival.timeNanos() / SECOND == 3))
        .isCloseTo(930, withinPercentage(12));
  }

  @Test
  void surgeWithSkewAddsRequestsForColdKeysOnly() {
    List<Arrival> arrivals =
        listArrivals(
            """
   workload: {rate: 10000, train_skew: 5, day_skew: 5}
   faults: [{at: 1s, type: surge, factor: 1.5, skew: 0, duration: 1s}]
   """,
            2);

    assertThat(countArrivals(arrivals, arrival -> arrival.key() >= 700 * 120))
        .isCloseTo(2_500, withinPercentage(8));
    assertThat(countArrivals(arrivals, arrival -> arrival.key() == 0))
        .isCloseTo(18_600, withinPercentage(3));
  }

  @Test
  void buildsNoKeyTableWhileItSends() {
    Scenario scenario =
        parseScenario(
            "{inventory: {trains: 500000, days: 1}, workload: {rate: 50},"
                + " faults: [{at: 1s, type: surge, factor: 2, skew: 1.5, duration: 1s}]}");
    var sources = new ArrivalSources(scenario, KeyPartition.ALL_KEYS, LoopShare.ALL_REQUESTS);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    ArrivalStream stream = new ArrivalStream(sources, OfferedLoad.fromScenario(scenario), 1);
    long arrivalCount =
        Stream.generate(() -> stream.findNext(3 * SECOND)).takeWhile(Objects::nonNull).count();

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(500_000L * Double.BYTES);
    assertThat(arrivalCount).isGreaterThan(150);
  }
}
