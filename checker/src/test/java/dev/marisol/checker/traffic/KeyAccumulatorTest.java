package dev.marisol.checker.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyAccumulatorTest {
  @ParameterizedTest
  @CsvSource({"0, 1", "1, 1", "127, 50", "128, 1000", "20000, 3000", "5000, 9223372036854775807"})
  void agreesWithASortedMapAlsoAfterADrain(int valueCount, long keyBound) {
    SplittableRandom random = new SplittableRandom(valueCount);
    KeyAccumulator minima = new KeyAccumulator(Math::min);
    for (int round = 0; round < 2; round++) {
      Map<Long, Long> expected = new TreeMap<>();
      for (int index = 0; index < valueCount; index++) {
        long key = random.nextLong(keyBound);
        long value = random.nextLong(-5, 100);
        minima.addValue(key, value);
        expected.merge(key, value, Math::min);
      }

      List<Map.Entry<Long, Long>> entries = new ArrayList<>();
      minima.drainEntries((key, value) -> entries.add(Map.entry(key, value)));

      assertThat(entries).isEqualTo(List.copyOf(expected.entrySet()));
    }
  }
}
