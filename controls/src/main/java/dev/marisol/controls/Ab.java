package dev.marisol.controls;

import java.util.Set;

public final class Ab {
  private static final Set<String> OFF = Set.of(System.getProperty("ab", "").split("\\+"));
  public static boolean on(String name) { return !OFF.contains(name); }
}
