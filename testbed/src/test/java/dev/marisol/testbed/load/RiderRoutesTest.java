package dev.marisol.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
      List<Integer> tried = new ArrayList<>(List.of(routes.selectFirstGateway(arrival)));
      while (tried.size() < routes.countTriesOfAllGateways()) {
        tried.add(routes.selectNextGateway(arrival, tried.get(tried.size() - 1), tried.size()));
      }

      assertThat(tried.subList(0, 3)).doesNotHaveDuplicates().isSubsetOf(cellGateways);
      assertThat(tried.get(3)).isNotIn(cellGateways);
      assertThat(routes.selectGatewayAfterShed(arrival, tried.get(1))).isNotIn(cellGateways);
      assertThat(Set.copyOf(tried)).hasSize(gatewayCount);
    }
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
