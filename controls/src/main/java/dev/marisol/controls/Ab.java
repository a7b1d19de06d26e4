package dev.marisol.controls;

import java.util.Set;

/** Switches for ablation runs: -Dab=A+B removes the rules A and B. */
public final class Ab {
  private Ab() {}

  private static final Set<String> OFF = Set.of(System.getProperty("ab", "").split("\\+", -1));

  /** Returns whether the rule is in effect. */
  public static boolean on(String name) {
    return !OFF.contains(name);
  }
}
