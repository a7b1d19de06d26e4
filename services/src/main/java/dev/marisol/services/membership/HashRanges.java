package dev.marisol.services.membership;

import static dev.marisol.services.settings.Placement.HASH_COUNT;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;

/**
 * Divides the 32-bit hash space among the nodes of one tier. An owner is a node's index within its
 * tier.
 *
 * <p>A resize follows Random Slicing (Miranda and others, 2011): a node with too many hashes gives
 * up its surplus, and no other hash moves. Unlike a hash ring, it keeps ranges contiguous, so a
 * booking node's keys stay on few cache nodes. See journal/membership.md.
 *
 * @param ranges contiguous and in ascending order, from 0 to the end of the hash space
 */
public record HashRanges(List<Range> ranges) {
  /**
   * A resize cuts no range smaller than an even share divided by this times the owner count. That
   * bounds the number of ranges, and a node's share deviates by at most the inverse of this.
   */
  private static final int PRECISION = 32;

  /** The hashes from {@code start} up to {@code end}. */
  public record Range(long start, long end, int owner) {
    long getSize() {
      return end - start;
    }
  }

  /** Merges adjacent ranges of one owner, so that equal assignments are equal values. */
  public HashRanges {
    List<Range> merged = new ArrayList<>();
    long end = 0;
    for (Range range : ranges) {
      if (range.start() != end || range.getSize() <= 0 || range.owner() < 0) {
        throw new IllegalArgumentException(
            "expected a non-empty range from " + end + " with an owner, got " + range);
      }
      end = range.end();
      int lastIndex = merged.size() - 1;
      boolean continuesLast = lastIndex >= 0 && merged.get(lastIndex).owner() == range.owner();
      merged.add(
          continuesLast ? new Range(merged.remove(lastIndex).start(), end, range.owner()) : range);
    }
    if (end != HASH_COUNT) {
      throw new IllegalArgumentException("ranges must end at " + HASH_COUNT + ", got " + end);
    }
    ranges = List.copyOf(merged);
  }

  /** Gives each of {@code ownerCount} owners one range, which starts at {@code startOfOwner}. */
  static HashRanges fromStarts(int ownerCount, IntToLongFunction startOfOwner) {
    List<Range> ranges = new ArrayList<>();
    for (int owner = 0; owner < ownerCount; owner++) {
      long end = owner + 1 == ownerCount ? HASH_COUNT : startOfOwner.applyAsLong(owner + 1);
      ranges.add(new Range(startOfOwner.applyAsLong(owner), end, owner));
    }
    return new HashRanges(ranges);
  }

  public SortedSet<Integer> listOwners() {
    return new TreeSet<>(sumSizes().keySet());
  }

  /** Returns the share of the hash space that {@code owner} has. */
  public double getShare(int owner) {
    return (double) sumSizes().getOrDefault(owner, 0L) / HASH_COUNT;
  }

  /** Returns the ranges in which {@code owners} have even shares. */
  public HashRanges resize(Set<Integer> owners) {
    if (owners.isEmpty()) {
      throw new IllegalArgumentException("owners must not be empty");
    }
    Map<Integer, Long> targetSizes = new TreeMap<>();
    owners.forEach(owner -> targetSizes.put(owner, HASH_COUNT / owners.size()));
    return rebalance(targetSizes);
  }

  /**
   * Returns the ranges in which the other owners share the hashes of {@code removedOwners} evenly,
   * or these ranges if no other owner would remain.
   */
  public HashRanges removeOwners(Collection<Integer> removedOwners) {
    return removeOwners(removedOwners, Integer.MAX_VALUE);
  }

  /**
   * As {@link #removeOwners(Collection)}, but only the owners with the nearest indexes get hashes:
   * {@code receiversPerOwner} for each removed one. The nodes that call them then gain few peers.
   */
  public HashRanges removeOwners(Collection<Integer> removedOwners, int receiversPerOwner) {
    Map<Integer, Long> targetSizes = sumSizes();
    if (!targetSizes.keySet().removeAll(removedOwners) || targetSizes.isEmpty()) {
      return this;
    }
    long freedSize = HASH_COUNT - targetSizes.values().stream().mapToLong(size -> size).sum();
    Set<Integer> receivers = new TreeSet<>();
    for (int removed : new TreeSet<>(removedOwners)) {
      receivers.addAll(
          targetSizes.keySet().stream()
              .filter(owner -> !receivers.contains(owner))
              .sorted(Comparator.comparingInt(owner -> Math.abs(owner - removed)))
              .limit(receiversPerOwner)
              .toList());
    }
    receivers.forEach(owner -> targetSizes.merge(owner, freedSize / receivers.size(), Long::sum));
    return rebalance(targetSizes);
  }

  /**
   * Returns the next step on the way to {@code target}. In one step, a node gains at most its share
   * in {@code target} divided by {@code stepCount}, so {@code stepCount} steps always arrive.
   */
  public HashRanges moveTowards(HashRanges target, int stepCount) {
    Map<Integer, Long> budgets = target.sumSizes();
    // The margin keeps the rounding of shares from costing a further step.
    budgets.replaceAll((owner, size) -> size / stepCount + size / (stepCount * 1024L) + 1);
    List<Range> result = new ArrayList<>();
    for (Overlap overlap : listOverlaps(target)) {
      long split = overlap.start();
      if (overlap.owner() != overlap.otherOwner()) {
        split = Math.min(overlap.end(), split + budgets.getOrDefault(overlap.otherOwner(), 0L));
        budgets.merge(overlap.otherOwner(), overlap.start() - split, Long::sum);
      }
      addUnlessEmpty(result, new Range(overlap.start(), split, overlap.otherOwner()));
      addUnlessEmpty(result, new Range(split, overlap.end(), overlap.owner()));
    }
    return new HashRanges(result);
  }

  /** The hashes from {@code start} up to {@code end}, with their owners in two assignments. */
  public record Overlap(long start, long end, int owner, int otherOwner) {}

  /** Divides the hash space at the boundaries of both these ranges and {@code other}. */
  public List<Overlap> listOverlaps(HashRanges other) {
    List<Overlap> overlaps = new ArrayList<>();
    int index = 0;
    int otherIndex = 0;
    for (long start = 0; start < HASH_COUNT; ) {
      Range range = ranges.get(index);
      Range otherRange = other.ranges.get(otherIndex);
      long end = Math.min(range.end(), otherRange.end());
      overlaps.add(new Overlap(start, end, range.owner(), otherRange.owner()));
      index += range.end() == end ? 1 : 0;
      otherIndex += otherRange.end() == end ? 1 : 0;
      start = end;
    }
    return overlaps;
  }

  /** Moves the fewest hashes that give each owner its size, within {@link #PRECISION}. */
  private HashRanges rebalance(Map<Integer, Long> targetSizes) {
    long minSize = HASH_COUNT / targetSizes.size() / targetSizes.size() / PRECISION;
    Map<Integer, Long> deficits = new TreeMap<>(targetSizes);
    List<Range> result = new ArrayList<>();
    List<Range> freed = new ArrayList<>();
    // An owner keeps its largest ranges, so that the small ones of earlier resizes can merge again.
    for (Range range :
        ranges.stream().sorted(Comparator.comparingLong(Range::getSize).reversed()).toList()) {
      Range rest = assignPrefix(range, range.owner(), deficits, minSize, result);
      addUnlessEmpty(freed, rest);
    }
    freed.sort(Comparator.comparingLong(Range::start));
    List<Integer> receivers =
        deficits.keySet().stream().filter(owner -> deficits.getOrDefault(owner, 0L) > 0).toList();
    int receiverIndex = 0;
    for (Range range : freed) {
      Range rest = range;
      while (rest.getSize() > 0 && receiverIndex < receivers.size()) {
        rest = assignPrefix(rest, receivers.get(receiverIndex), deficits, minSize, result);
        receiverIndex += rest.getSize() > 0 ? 1 : 0;
      }
      // Rounding can leave a small remainder, which goes to the owner that has the least.
      int owner =
          deficits.entrySet().stream().max(Map.Entry.comparingByValue()).orElseThrow().getKey();
      deficits.merge(owner, -rest.getSize(), Long::sum);
      addUnlessEmpty(result, new Range(rest.start(), rest.end(), owner));
    }
    result.sort(Comparator.comparingLong(Range::start));
    return new HashRanges(result);
  }

  /**
   * Gives {@code owner} as much of the start of {@code range} as it lacks, and returns the rest.
   * Neither part is smaller than {@code minSize} unless it is empty or the whole range.
   */
  private static Range assignPrefix(
      Range range, int owner, Map<Integer, Long> deficits, long minSize, List<Range> result) {
    long deficit = deficits.getOrDefault(owner, 0L);
    long size = deficit <= minSize ? 0 : deficit;
    if (size > 0 && range.getSize() - size <= minSize) {
      size = range.getSize();
    }
    if (size > 0) {
      deficits.put(owner, deficit - size);
      result.add(new Range(range.start(), range.start() + size, owner));
    }
    return new Range(range.start() + size, range.end(), range.owner());
  }

  private static void addUnlessEmpty(List<Range> ranges, Range range) {
    if (range.getSize() > 0) {
      ranges.add(range);
    }
  }

  private Map<Integer, Long> sumSizes() {
    Map<Integer, Long> sizes = new TreeMap<>();
    ranges.forEach(range -> sizes.merge(range.owner(), range.getSize(), Long::sum));
    return sizes;
  }
}
