package dev.marisol.checker.traffic;

import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.summary.SummaryMerger;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Counts the requests and the lost requests of each key. */
public final class KeyCounts {
  private static final double LEAST_POPULAR_SHARE = 0.1;

  /** The request count in the high half and the lost count in the low half: one lookup for both. */
  private final KeyTable countsByKey = new KeyTable();

  private long sharedKeyCount;

  /** Counts the request that {@code deciding} decided. */
  public void addRequest(Attempt deciding, boolean answered) {
    countsByKey.addValue(deciding.train(), deciding.day(), (1L << 32) + (answered ? 0 : 1));
  }

  public void mergeSummary(SummaryMerger merger) {
    sharedKeyCount += countsByKey.mergeSummary(merger);
  }

  /** Returns how many keys occurred in more than one of the added summaries. */
  public long getSharedKeyCount() {
    return sharedKeyCount;
  }

  /** Returns, for each number of requests, how many keys had that number. */
  public Map<Long, Long> countKeysByRequestCount() {
    return countsByKey
        .streamNonzeroValues()
        .mapToObj(packed -> packed >>> 32)
        .collect(Collectors.groupingBy(count -> count, TreeMap::new, Collectors.counting()));
  }

  /** Returns the loss of the least requested keys that together have a tenth of the requests. */
  public RunResult.LossShare measureLeastPopularKeys() {
    long[] counts = countsByKey.streamNonzeroValues().sorted().toArray();
    double targetCount =
        LEAST_POPULAR_SHARE * Arrays.stream(counts).map(packed -> packed >>> 32).sum();
    long requestCount = 0;
    long lostCount = 0;
    for (int index = 0; index < counts.length; index++) {
      // Keys of equal popularity are sorted by their loss, so they are all taken or none is.
      if (requestCount >= targetCount && counts[index] >>> 32 > counts[index - 1] >>> 32) {
        break;
      }
      requestCount += counts[index] >>> 32;
      lostCount += counts[index] & 0xFFFF_FFFFL;
    }
    return new RunResult.LossShare(requestCount, lostCount);
  }
}
