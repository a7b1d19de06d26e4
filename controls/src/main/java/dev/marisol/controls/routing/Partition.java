package dev.marisol.controls.routing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The {@code size} endpoints of an {@link EndpointSelector} from the index {@code start}, in cells
 * of up to {@code maxCellSize}.
 */
record Partition(int start, int size, int maxCellSize) {
  /** Returns the partition of each endpoint, by index. */
  static List<Partition> createAll(List<Integer> firstIndexes, int endpointCount) {
    List<Partition> partitions = new ArrayList<>(endpointCount);
    for (int index = 0; index < firstIndexes.size(); index++) {
      int start = firstIndexes.get(index);
      int end = index + 1 < firstIndexes.size() ? firstIndexes.get(index + 1) : endpointCount;
      if (start != partitions.size() || end <= start || end > endpointCount) {
        break;
      }
      partitions.addAll(
          Collections.nCopies(
              end - start, new Partition(start, end - start, EndpointSelector.MAX_CELL_SIZE)));
    }
    if (partitions.size() != endpointCount || firstIndexes.contains(endpointCount)) {
      throw new IllegalArgumentException(
          "firstIndexes must ascend from 0 and be below "
              + endpointCount
              + ", got "
              + firstIndexes);
    }
    return List.copyOf(partitions);
  }

  int getCellSize() {
    return Math.min(maxCellSize, size);
  }

  /** Returns the first index of the cell of {@code index}. The last two cells may overlap. */
  int getCellStart(int index) {
    int offset = index - start;
    return start + Math.min(offset - offset % getCellSize(), size - getCellSize());
  }
}
