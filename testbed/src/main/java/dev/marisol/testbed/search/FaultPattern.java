package dev.marisol.testbed.search;

import java.util.Locale;

/** How the faults of one incident relate to each other. */
public enum FaultPattern {
  /** One to three unrelated faults of any severity. */
  INDEPENDENT(3),
  /** One or two long faults that degrade their targets and stop none. */
  MILD(1),
  /** One node of a tier or shard has one defect, and its siblings have another. */
  SIBLINGS(1),
  /** One fault moves through the nodes of a tier or shard, or through the machines. */
  ROLLING(1),
  /** One fault repeats on the same target. */
  RECURRING(1);

  private final int weight;

  FaultPattern(int weight) {
    this.weight = weight;
  }

  /** Returns the name on the command line. */
  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the relative frequency of this pattern among incidents. */
  int getWeight() {
    return weight;
  }
}
