package dev.marisol.controls.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RouteTest {
  private static final int[] INDEXES = {0, 1, 2, 32_767, 32_768, Integer.MAX_VALUE};

  @Test
  void agreesWithAListForAnyNumberAndSizeOfIndexes() {
    SplittableRandom random = new SplittableRandom(1);
    for (int call = 0; call < 1000; call++) {
      Route route = new Route();
      List<Integer> expected = new ArrayList<>();
      for (int count = random.nextInt(9); count > 0; count--) {
        int index = INDEXES[random.nextInt(INDEXES.length)];
        route.add(index);
        expected.add(index);
      }
      assertThat(route.listEndpoints()).isEqualTo(expected);
      if (expected.size() <= Route.MAX_PACKED_COUNT
          && expected.stream().allMatch(index -> index < 32_768)) {
        assertThat(Route.unpack(route.pack()).listEndpoints()).isEqualTo(expected);
      } else {
        assertThatIllegalStateException().isThrownBy(route::pack);
      }
      for (int index : INDEXES) {
        assertThat(route.countAttempts(index)).isEqualTo(Collections.frequency(expected, index));
      }
    }
  }
}
