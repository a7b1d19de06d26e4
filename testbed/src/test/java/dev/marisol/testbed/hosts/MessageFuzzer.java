package dev.marisol.testbed.hosts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.marisol.node.process.JsonLineCodec;
import dev.marisol.runtime.MessageCodec;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Passes seeded mutations of a valid message through the decoder of {@link HostLinks}. */
public final class MessageFuzzer {
  /** Three hosts, of which this one is host 0. */
  public static final HostList HOSTS =
      HostList.parseEntries(List.of("a", "b", "c"), 0, 1, 10000, "127.0.0.1", "0123456789abcdef");

  private static final int SEED_COUNT = 3000;

  /** Matches a string, a scalar, or an array or object without a nested one. */
  private static final Pattern VALUE =
      Pattern.compile("(?=(\"[^\",:]*\"|(?<=:)[-\\w]+|(?<=\\[)\\d+|\\[[^\\[\\]]*]|\\{[^{}]*}))");

  private static final List<String> REPLACEMENTS =
      List.of(
          "",
          "null",
          "true",
          "-1",
          "0",
          "1",
          "2",
          "3",
          "1e30",
          "2147483647",
          "9223372036854775807",
          "-9223372036854775808",
          "\"text\"",
          "\"FINISHED\"",
          "\"Result\"",
          "[]",
          "[null]",
          "{}");

  private MessageFuzzer() {}

  /**
   * Asserts that each mutation is rejected with {@link IllegalArgumentException} or passes {@code
   * assertUsable}, and that both happen.
   */
  public static <T> void fuzzMessage(
      Class<T> type, T message, Consumer<T> validator, Consumer<T> assertUsable) {
    String original = new JsonLineCodec<>(type).encode(message);
    List<MatchResult> values = VALUE.matcher(original).results().toList();
    List<T> accepted = new ArrayList<>();
    MessageCodec codec = HostLinks.createCodec(type, validator.andThen(accepted::add));
    assertThat(tryDecode(codec, original)).isTrue();
    assertThat(tryDecode(codec, "null")).isFalse();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      MatchResult value = values.get(random.nextInt(values.size()));
      String mutated =
          original.substring(0, value.start(1))
              + REPLACEMENTS.get(random.nextInt(REPLACEMENTS.size()))
              + original.substring(value.end(1));
      if (tryDecode(codec, mutated)) {
        assertThatCode(() -> assertUsable.accept(accepted.get(accepted.size() - 1)))
            .as("seed %d: %s", seed, mutated)
            .doesNotThrowAnyException();
      }
    }
    assertThat(accepted).hasSizeBetween(2, SEED_COUNT - 1);
  }

  private static boolean tryDecode(MessageCodec codec, String json) {
    try {
      codec.decode(Unpooled.copiedBuffer(json, UTF_8));
      return true;
    } catch (IllegalArgumentException rejection) {
      return false;
    }
  }
}
