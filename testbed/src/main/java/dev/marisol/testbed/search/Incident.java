package dev.marisol.testbed.search;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Faults on the chain that {@code seed} and {@code variations} select. */
record Incident(long seed, Set<Variation> variations, List<FaultEntry> faults) {
  /** Returns the incidents that are one step simpler, the largest steps first. */
  List<Incident> listReductions() {
    List<Incident> reductions = new ArrayList<>();
    for (int index = 0; index < faults.size(); index++) {
      Incident reduction = replaceFault(index, List.of());
      if (!reduction.faults.stream().allMatch(FaultEntry::isAction)) {
        reductions.add(reduction);
      }
    }
    for (Variation variation : Variation.values()) {
      Set<Variation> remaining = new HashSet<>(variations);
      // The scenario's own rate is the highest, and would make the incident larger.
      if (variation != Variation.RATE && remaining.remove(variation)) {
        reductions.add(new Incident(seed, remaining, faults));
      }
    }
    for (int index = 0; index < faults.size(); index++) {
      for (FaultEntry milder : faults.get(index).listReductions()) {
        reductions.add(replaceFault(index, List.of(milder)));
      }
    }
    return reductions;
  }

  List<String> formatFaults() {
    return faults.stream().map(FaultEntry::formatYaml).toList();
  }

  private Incident replaceFault(int index, List<FaultEntry> replacements) {
    List<FaultEntry> changed = new ArrayList<>(faults);
    changed.remove(index);
    changed.addAll(index, replacements);
    return new Incident(seed, variations, changed);
  }
}
