package dev.marisol.checker.samples;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PackedLongsTest {
  @Test
  void returnsEveryValueOfEveryWidthAlsoAfterADiscard() {
    Random random = new Random(1);
    for (int width = 0; width <= Long.SIZE; width++) {
      long base = random.nextLong();
      long mask = width == 0 ? 0 : -1L >>> (Long.SIZE - width);
      long[] values =
          random.longs(random.nextInt(65, 400)).map(bits -> base + (bits & mask)).toArray();
      int firstIndex = random.nextInt(values.length);
      PackedLongs packed = new PackedLongs();

      Arrays.stream(values).forEach(packed::add);
      packed.discardBefore(firstIndex);

      assertThat(packed.getStartIndex()).isEqualTo(firstIndex);
      assertThat(packed.getLast()).isEqualTo(values[values.length - 1]);
      assertThat(IntStream.range(firstIndex, packed.getEndIndex()).mapToLong(packed::get).toArray())
          .isEqualTo(Arrays.copyOfRange(values, firstIndex, values.length));
    }
  }
}
