package dev.marisol.testbed.load;

import dev.marisol.testbed.scenario.ServiceSpec;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.commons.lang3.StringUtils;

/**
 * The pages to which each kind of write is redirected when it is answered. A 302 alone does not say
 * whether it leads to the write's result or to an error page. A part of the target that differs
 * between two answers, such as an order's id, matches anything. Confined to one loop.
 */
public final class ResultPages {
  private static final String SEPARATORS = "/?&=;";

  /** No part of a target equals a separator. */
  private static final String WILDCARD = "?";

  private record Key(String kindName, int partCount) {}

  private final Map<Key, String[]> patterns = new HashMap<>();

  /** Records that a write of {@code kind} was redirected to {@code target}, and then answered. */
  void recordAnswer(ServiceSpec.RequestSpec kind, String target) {
    String[] parts = StringUtils.split(target, SEPARATORS);
    String[] pattern = patterns.computeIfAbsent(new Key(kind.name(), parts.length), key -> parts);
    Arrays.setAll(pattern, index -> pattern[index].equals(parts[index]) ? parts[index] : WILDCARD);
  }

  boolean isResultPage(ServiceSpec.RequestSpec kind, String target) {
    String[] parts = StringUtils.split(target, SEPARATORS);
    String[] pattern = patterns.get(new Key(kind.name(), parts.length));
    return pattern != null
        && IntStream.range(0, parts.length)
            .allMatch(
                index -> pattern[index].equals(WILDCARD) || pattern[index].equals(parts[index]));
  }
}
