package dev.marisol.testbed.load;

import static dev.marisol.services.settings.Placement.HASH_COUNT;

import dev.marisol.services.settings.Cells;
import dev.marisol.services.settings.Inventory;
import dev.marisol.testbed.scenario.Demand;
import dev.marisol.testbed.scenario.KeyDistribution;
import dev.marisol.testbed.scenario.KeyGroup;
import dev.marisol.testbed.scenario.KeyTables;
import dev.marisol.testbed.scenario.Scenario;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The keys of one {@link KeyPartition}. They are assigned in <em>parts</em>, each of which is the
 * keys of one {@link KeyGroup} in one cell. A generator's parts lie in as few cells as an even load
 * allows, so it talks to few gateways. No arrival or route depends on the assignment.
 */
final class OwnedKeys implements KeySelection {
  /**
   * A group counts as at least this fraction of the mean group. Otherwise one generator would get
   * all the groups that a high skew leaves idle, and so all of a surge on cold keys.
   */
  private static final double MIN_GROUP_WEIGHT = 0.25;

  /**
   * The keys of a group are about equally popular, so the hash divides the load of this many within
   * a tenth. Visiting each of millions of keys would delay every start by a second.
   */
  private static final int MIN_EVEN_KEYS_PER_CELL = 100;

  /** {@code probability} is under the workload's own skew, and {@code weight} is at least that. */
  private record Part(KeyGroup group, double probability, double weight) {}

  private final Inventory inventory;
  private final Cells cells;
  private final Map<KeyGroup, BitSet> cellsByGroup = new LinkedHashMap<>();

  OwnedKeys(Scenario scenario, KeyTables tables, KeyPartition partition) {
    inventory = scenario.inventory();
    cells = new Cells(scenario.topology());
    List<List<Part>> partsByCell = listParts(tables.getWorkloadKeys(Set.of()));
    double[] cellStarts = new double[cells.getCount() + 1];
    for (int cell = 0; cell < cells.getCount(); cell++) {
      cellStarts[cell + 1] =
          cellStarts[cell] + partsByCell.get(cell).stream().mapToDouble(Part::weight).sum();
    }
    for (int cell = 0; cell < cells.getCount(); cell++) {
      assignParts(cell, partsByCell.get(cell), cellStarts, partition);
    }
  }

  @Override
  public boolean hasKeysOf(KeyGroup group) {
    return cellsByGroup.containsKey(group);
  }

  @Override
  public IntPredicate createFilter(KeyGroup group) {
    BitSet ownCells = cellsByGroup.getOrDefault(group, new BitSet());
    return key -> ownCells.get(cells.getCellOfKey(key));
  }

  /** Returns the share of all requests that belong to {@code demand} and are for these keys. */
  double getShare(Demand demand) {
    double share = 0;
    for (Map.Entry<KeyGroup, BitSet> entry : cellsByGroup.entrySet()) {
      double[] probabilities = estimateCellProbabilities(entry.getKey(), demand.keys());
      share += entry.getValue().stream().mapToDouble(cell -> probabilities[cell]).sum();
    }
    return demand.share() * share;
  }

  private List<List<Part>> listParts(KeyDistribution keys) {
    List<KeyGroup> groups = KeyGroup.listGroups(inventory);
    List<List<Part>> partsByCell = new ArrayList<>();
    IntStream.range(0, cells.getCount()).forEach(cell -> partsByCell.add(new ArrayList<>()));
    double minWeight = MIN_GROUP_WEIGHT / groups.size() / cells.getCount();
    for (KeyGroup group : groups) {
      double[] probabilities = estimateCellProbabilities(group, keys);
      findCells(group)
          .forEach(
              cell ->
                  partsByCell
                      .get(cell)
                      .add(
                          new Part(
                              group,
                              probabilities[cell],
                              Math.max(probabilities[cell], minWeight))));
    }
    return partsByCell;
  }

  /**
   * The generators divide the total weight of the cells, in order, into equal intervals. In order
   * of falling load, each part goes to the generator that lacks the most of its interval in {@code
   * cell}.
   */
  private void assignParts(
      int cell, List<Part> parts, double[] cellStarts, KeyPartition partition) {
    int generatorCount = partition.generatorCount();
    double totalWeight = cellStarts[cells.getCount()];
    double start = cellStarts[cell] / totalWeight * generatorCount;
    double end = cellStarts[cell + 1] / totalWeight * generatorCount;
    double[] weights = new double[generatorCount];
    for (int index = 0; index < generatorCount; index++) {
      double outsideShare = Math.max(0, start - index) + Math.max(0, index + 1 - end);
      weights[index] =
          outsideShare >= 1
              ? Double.POSITIVE_INFINITY
              : outsideShare * totalWeight / generatorCount;
    }
    parts.sort(Comparator.comparingDouble(Part::probability).reversed());
    for (Part part : parts) {
      int owner = 0;
      for (int index = 1; index < generatorCount; index++) {
        owner = weights[index] < weights[owner] ? index : owner;
      }
      weights[owner] += part.weight();
      if (owner == partition.generatorIndex()) {
        cellsByGroup.computeIfAbsent(part.group(), group -> new BitSet()).set(cell);
      }
    }
  }

  private boolean isEvenlySpread(KeyGroup group) {
    return cells.getCount() == 1 || group.countKeys() >= MIN_EVEN_KEYS_PER_CELL * cells.getCount();
  }

  /** Returns at least the cells that have a key of {@code group}. */
  private IntStream findCells(KeyGroup group) {
    return isEvenlySpread(group)
        ? IntStream.range(0, cells.getCount())
        : IntStream.of(listKeys(group)).map(cells::getCellOfKey).distinct();
  }

  /** Returns, by cell, the probability of the keys of {@code group}. */
  private double[] estimateCellProbabilities(KeyGroup group, KeyDistribution keys) {
    double[] probabilities = new double[cells.getCount()];
    if (isEvenlySpread(group)) {
      for (int cell = 0; cell < probabilities.length; cell++) {
        long hashCount = cells.getFirstHash(cell + 1) - cells.getFirstHash(cell);
        probabilities[cell] = keys.getProbability(group) * ((double) hashCount / HASH_COUNT);
      }
    } else {
      for (int key : listKeys(group)) {
        probabilities[cells.getCellOfKey(key)] += keys.getProbability(key);
      }
    }
    return probabilities;
  }

  int[] listKeys(KeyGroup group) {
    IntArrayList keys = new IntArrayList();
    for (int train = group.trains().start(); train < group.trains().end(); train++) {
      for (int day = group.days().start(); day < group.days().end(); day++) {
        keys.add(inventory.getKey(train, day));
      }
    }
    return keys.toIntArray();
  }
}
