package dev.marisol.node.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchThrowable;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Fuzzes the codec with seeded random values, and with damaged lines of those values. */
public class RecordLineCodecTest {
  private static final RecordLineCodec<Sample> CODEC = new RecordLineCodec<>(Sample.class);
  private static final int SEED_COUNT = 2000;
  private static final int MAX_DEPTH = 3;

  /** The codec accepts only public records. */
  public record Sample(int number, @Nullable Object value) {}

  @Test
  void decodesEveryValueThatItEncodes() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Sample sample = drawSample(new SplittableRandom(seed), MAX_DEPTH);

      String line = CODEC.encode(sample);

      assertThat(line).as("seed %d", seed).matches("[A-Za-z0-9+/=]+");
      assertThat(CODEC.decode(line)).as("seed %d", seed).isEqualTo(sample);
    }
  }

  @Test
  void encodesSortedNumbersInAboutOneByteEach() {
    Sample sample = new Sample(0, IntArrayList.toList(IntStream.range(1 << 20, 2 << 20)));

    assertThat(encodeBytes(sample)).hasSizeLessThan((1 << 20) + 100);
  }

  @Test
  void rejectsALineWithMissingOrTrailingBytes() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      byte[] bytes = encodeBytes(drawSample(random, MAX_DEPTH));
      for (int length : List.of(random.nextInt(bytes.length), bytes.length + 1)) {
        assertThatIllegalArgumentException()
            .as("seed %d, length %d of %d", seed, length, bytes.length)
            .isThrownBy(() -> decodeBytes(Arrays.copyOf(bytes, length)));
      }
    }
  }

  @Test
  void throwsOnlyIllegalArgumentExceptionForACorruptLine() {
    for (int seed = 0; seed < 10 * SEED_COUNT; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      byte[] bytes = encodeBytes(drawSample(random, MAX_DEPTH));
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();

      Throwable failure = catchThrowable(() -> decodeBytes(bytes));

      if (failure != null) {
        assertThat(failure).as("seed %d", seed).isInstanceOf(IllegalArgumentException.class);
      }
    }
  }

  @Test
  void rejectsALineOfAnotherType() {
    String line = NodeProtocol.COMMANDS.encode(new NodeCommand.FlushCache());

    assertThatIllegalArgumentException().isThrownBy(() -> CODEC.decode(line));
  }

  private static byte[] encodeBytes(Sample sample) {
    return Base64.getDecoder().decode(CODEC.encode(sample));
  }

  private static Sample decodeBytes(byte[] bytes) {
    return CODEC.decode(Base64.getEncoder().encodeToString(bytes));
  }

  private static Sample drawSample(SplittableRandom random, int depth) {
    return new Sample(random.nextInt(), drawValue(random, depth));
  }

  private static @Nullable Object drawValue(SplittableRandom random, int depth) {
    return switch (random.nextInt(depth == 0 ? 7 : 13)) {
      case 0 -> null;
      case 1 -> random.nextBoolean();
      case 2 -> random.nextInt();
      case 3 -> random.nextLong();
      case 4 -> Double.longBitsToDouble(random.nextLong());
      case 5 -> {
        int length = random.nextInt(8);
        yield new String(random.ints(length, 0, Character.MAX_CODE_POINT).toArray(), 0, length);
      }
      case 6 -> random.nextBoolean() ? TimeUnit.SECONDS : Thread.State.NEW;
      case 7 -> drawValues(random, depth - 1);
      case 8 -> new HashSet<>(drawValues(random, depth - 1));
      case 9 -> {
        Map<@Nullable Object, @Nullable Object> map = new HashMap<>();
        drawValues(random, depth - 1).forEach(key -> map.put(key, drawValue(random, depth - 1)));
        yield map;
      }
      case 10 -> IntArrayList.toList(random.ints(random.nextInt(20)).map(n -> n >> (n & 31)));
      case 11 -> LongArrayList.toList(random.longs(random.nextInt(20)).map(n -> n >> (n & 63)));
      default -> drawSample(random, depth - 1);
    };
  }

  private static List<@Nullable Object> drawValues(SplittableRandom random, int depth) {
    List<@Nullable Object> values = new ArrayList<>();
    for (int remaining = random.nextInt(5); remaining > 0; remaining--) {
      values.add(drawValue(random, depth));
    }
    return values;
  }
}
