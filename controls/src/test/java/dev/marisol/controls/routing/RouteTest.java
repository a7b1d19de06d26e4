package dev.marisol.controls.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RouteTest {
  private static final int[] INDEXES = {0, 1, 2, 32_767, 32_768, Integer.MAX_VALUE};

  @Test
  void agreesWithAListForAnyNumberAndSizeOfIndexesWhenReused() {
    SplittableRandom random = new SplittableRandom(1);
    Route route = new Route();
    for (int call = 0; call < 1000; call++) {
      route.clear();
      List<Integer> expected = new ArrayList<>();
      for (int count = random.nextInt(9); count > 0; count--) {
        int index = INDEXES[random.nextInt(INDEXES.length)];
        route.add(index);
        expected.add(index);
      }
      assertThat(route.listEndpoints()).isEqualTo(expected);
      for (int index : INDEXES) {
        assertThat(route.countAttempts(index)).isEqualTo(Collections.frequency(expected, index));
      }
    }
  }
}
