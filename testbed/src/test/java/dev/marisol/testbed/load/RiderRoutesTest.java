package dev.marisol.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RiderRoutesTest {
  @ParameterizedTest
  @CsvSource({"4, 8", "12, 12", "13, 17", "23, 19", "41, 100", "93, 186"})
  void everyGatewayGetsAnEvenShareWhetherOrNotTheCountsDivide(int gatewayCount, int bookingCount) {
    RiderRoutes routes = new RiderRoutes(new Topology(gatewayCount, bookingCount, 16, 5, 3));
    int[] counts = new int[gatewayCount];

    drawArrivals(gatewayCount, 4000 * gatewayCount)
        .forEach(arrival -> counts[routes.selectFirstGateway(arrival)]++);

    for (int count : counts) {
      assertThat(count).isCloseTo(4000, withinPercentage(7));
    }
  }

  @ParameterizedTest
  @CsvSource({"12, 12", "13, 17", "23, 19", "41, 100"})
  void riderTriesThreeGatewaysOfItsCellAndThenEveryOther(int gatewayCount, int bookingCount) {
    RiderRoutes routes = new RiderRoutes(new Topology(gatewayCount, bookingCount, 16, 5, 3));

    for (Arrival arrival : drawArrivals(gatewayCount, 500)) {
      int cell = routes.getRouter().getCells().getCellOfKey(arrival.key());
      Set<Integer> cellGateways = routes.getRouter().listCellNodes(Tier.GATEWAY, cell);
      List<Integer> tried = listTries(routes, arrival);

      assertThat(tried.subList(0, 3)).doesNotHaveDuplicates().isSubsetOf(cellGateways);
      assertThat(tried.get(3)).isNotIn(cellGateways);
      assertThat(routes.selectGatewayAfterShed(arrival, tried.get(1), 0)).isNotIn(cellGateways);
      assertThat(Set.copyOf(tried)).hasSize(gatewayCount);
    }
  }

  @ParameterizedTest
  @CsvSource({"6, 6", "7, 8", "11, 30", "12, 12", "13, 17", "41, 100"})
  void firstThreeTriesAreInThreeZones(int gatewayCount, int bookingCount) {
    RiderRoutes routes = new RiderRoutes(new Topology(gatewayCount, bookingCount, 16, 5, 3));

    for (Arrival arrival : drawArrivals(gatewayCount, 500)) {
      assertThat(listTries(routes, arrival).subList(0, 3))
          .extracting(gateway -> gateway % 3)
          .containsExactlyInAnyOrder(0, 1, 2);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 11})
  void riderOfASingleCellTriesEveryGatewayOnce(int gatewayCount) {
    RiderRoutes routes = new RiderRoutes(new Topology(gatewayCount, 8, 16, 5, 3));

    for (Arrival arrival : drawArrivals(gatewayCount, 500)) {
      assertThat(listTries(routes, arrival)).hasSize(gatewayCount).doesNotHaveDuplicates();
    }
  }

  @Test
  void ridersOfAFailedGatewaySpreadEvenlyOverTheOtherZones() {
    RiderRoutes routes = new RiderRoutes(new Topology(9, 9, 16, 5, 3));
    int[] counts = new int[9];

    drawArrivals(9, 9 * 6 * 2000).stream()
        .filter(arrival -> routes.selectFirstGateway(arrival) == 0)
        .forEach(arrival -> counts[routes.selectNextGateway(arrival, 0, 1)]++);

    for (int gateway = 0; gateway < counts.length; gateway++) {
      assertThat(counts[gateway]).isCloseTo(gateway % 3 == 0 ? 0 : 2000, within(150));
    }
  }

  private static List<Integer> listTries(RiderRoutes routes, Arrival arrival) {
    List<Integer> tried = new ArrayList<>(List.of(routes.selectFirstGateway(arrival)));
    while (tried.size() < routes.countTriesOfAllGateways()) {
      tried.add(routes.selectNextGateway(arrival, tried.get(tried.size() - 1), tried.size()));
    }
    return tried;
  }

  private static List<Arrival> drawArrivals(int gatewayCount, int count) {
    SplittableRandom random = new SplittableRandom(1);
    return LongStream.range(0, count)
        .mapToObj(
            id ->
                new Arrival(
                    id, 0, random.nextInt(1 << 24), random.nextInt(gatewayCount), false, 0, 0))
        .toList();
  }
}
