package dev.marisol.controls.cache;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Groups recent requests by the count of their key, in four groups per power of two. A request for
 * a key with a share {@code p} of all requests stands for {@code 1 / p} keys.
 */
final class PopularityHistogram {
  private static final int GROUP_COUNT = 64;
  private static final int SAMPLE_SIZE = 65_536;

  private final double[] requestCounts = new double[GROUP_COUNT];
  private final double[] keyWeights = new double[GROUP_COUNT];
  private int sampleCount;

  /**
   * Records a request for a key that has {@code count}, from 1 to 65,535, of {@code totalCount}.
   */
  void recordRequest(int count, int totalCount) {
    int exponent = 31 - Integer.numberOfLeadingZeros(count);
    int group = 4 * exponent + (((count << 2) >> exponent) & 3);
    requestCounts[group]++;
    keyWeights[group] += (double) totalCount / count;
    if (++sampleCount >= SAMPLE_SIZE) {
      scaleCounts(0.5);
    }
  }

  List<KeyGroup> listGroups() {
    double total = Arrays.stream(requestCounts).sum();
    return IntStream.range(0, GROUP_COUNT)
        .filter(group -> requestCounts[group] > 0.5)
        .mapToObj(group -> new KeyGroup(keyWeights[group] / total, requestCounts[group] / total))
        .toList();
  }

  void scaleCounts(double factor) {
    sampleCount = (int) (factor * sampleCount);
    for (int group = 0; group < GROUP_COUNT; group++) {
      requestCounts[group] *= factor;
      keyWeights[group] *= factor;
    }
  }
}
