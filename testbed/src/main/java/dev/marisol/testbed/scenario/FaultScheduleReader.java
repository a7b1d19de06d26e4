package dev.marisol.testbed.scenario;

import dev.marisol.services.settings.Topology;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Reads the {@code faults} list and checks the rules that concern several faults together. */
final class FaultScheduleReader {
  static final int MAX_FAULTS = 1_000;

  /** A verdict compares with the goodput before the first fault, so there must be some. */
  static final Duration MIN_START = Duration.ofSeconds(1);

  private FaultScheduleReader() {}

  /** Returns the faults in ascending order of start time. */
  static List<Fault> readFaults(Field list, Scenario chain) {
    List<Field> entries = list.readList();
    if (entries.size() > MAX_FAULTS) {
      throw list.createError(
          "must have at most " + MAX_FAULTS + " entries, random faults included");
    }
    List<Fault> faults = entries.stream().map(new FaultReader(chain)::readFault).toList();
    for (int index = 0; index < faults.size(); index++) {
      Field entry = entries.get(index);
      Fault fault = faults.get(index);
      entry.get("at").readDuration(MIN_START);
      if (fault.damagesDisk()) {
        rejectDamagedMajority(entry, listActiveFaults(faults, fault.at()), chain.topology());
      }
      if (fault instanceof Fault.Release release) {
        rejectInvalidDay(entry.get("day"), release, faults.subList(0, index), chain);
      }
      if (fault instanceof Fault.LoadChange
          && chain.workload().rateProfile().getMaxRate() * getSurgeFactor(faults, fault.at())
              > ScenarioReader.MAX_RATE) {
        throw entry
            .get("factor")
            .createError(
                "must keep the rate at or below " + Field.formatNumber(ScenarioReader.MAX_RATE));
      }
    }
    return faults.stream().sorted(Comparator.comparing(Fault::at)).toList();
  }

  /**
   * Returns the factor by which the load changes that are active at {@code time} raise the rate.
   */
  static double getSurgeFactor(List<Fault> faults, Duration time) {
    return OfferedLoad.applyChanges(
        1,
        faults.stream()
            .filter(fault -> fault.at().compareTo(time) <= 0 && time.compareTo(fault.getEnd()) < 0)
            .filter(Fault.LoadChange.class::isInstance)
            .map(Fault.LoadChange.class::cast)
            .toList());
  }

  private static void rejectInvalidDay(
      Field day, Fault.Release release, List<Fault> previousFaults, Scenario chain) {
    Set<Integer> previousDays = Fault.Release.collectDays(previousFaults.stream());
    if (previousDays.contains(release.day())) {
      throw day.createError("must differ from the day of every other release");
    }
    if (previousDays.size() + 1 == chain.inventory().days()) {
      throw day.createError("must leave at least one day on sale from the start");
    }
  }

  /** Includes a fault that ends at {@code time}, since its replica has not caught up by then. */
  private static List<Fault> listActiveFaults(List<Fault> faults, Duration time) {
    return faults.stream()
        .filter(fault -> fault.at().compareTo(time) <= 0 && time.compareTo(fault.getEnd()) <= 0)
        .toList();
  }

  /** Counts each role as one more replica, since its holder is unknown until the fault starts. */
  static void rejectDamagedMajority(Field entry, List<Fault> faults, Topology topology) {
    int[] damagedCounts = new int[topology.storeShards()];
    Set<Integer> damagedNodes = new HashSet<>();
    for (Fault fault : faults.stream().filter(Fault::damagesDisk).toList()) {
      for (Target target : fault.targets()) {
        if (target instanceof Target.Role role) {
          damagedCounts[role.shard()]++;
        } else {
          damagedNodes.addAll(target.nodeIndexes());
        }
      }
    }
    damagedNodes.forEach(node -> damagedCounts[topology.getShard(node)]++);
    for (int shard = 0; shard < damagedCounts.length; shard++) {
      if (damagedCounts[shard] > topology.replicas() / 2) {
        throw entry
            .get("disk")
            .createError(
                "must not damage a majority of one shard's disks at once (%d of %d in store-%d)"
                    .formatted(damagedCounts[shard], topology.replicas(), shard));
      }
    }
  }
}
