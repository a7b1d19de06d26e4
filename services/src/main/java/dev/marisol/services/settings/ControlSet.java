package dev.marisol.services.settings;

import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What an entry of {@code --controls} selects, for nodes and for riders.
 *
 * @param name the entry as it was written
 * @param peer the library whose limiter stands in for {@code admission}, if any
 */
public record ControlSet(String name, Set<Control> controls, @Nullable PeerLimiter peer) {
  public static final ControlSet OFF = new ControlSet("off", Set.of(), null);
  public static final ControlSet ON =
      new ControlSet(
          "on",
          EnumSet.complementOf(EnumSet.of(Control.STALE_WHILE_REVALIDATE, Control.WAITING_ROOM)),
          null);

  /** The baseline of standard overload controls; see docs/peers.md. */
  public static final ControlSet INDUSTRY =
      new ControlSet(
          "industry",
          Set.of(
              Control.DEADLINES,
              Control.RETRY_BUDGET,
              Control.COALESCING,
              Control.FAILOVER,
              Control.NEAR_CACHE,
              Control.EDGE_CACHE,
              Control.STALE_WHILE_REVALIDATE),
          PeerLimiter.RESILIENCE4J);

  /** Starts as {@link #OFF}. The runner switches the nodes, but not the riders, to {@link #ON}. */
  public static final ControlSet RESCUE = new ControlSet("rescue", Set.of(), null);

  private static final List<ControlSet> NAMED_SETS = List.of(OFF, ON, INDUSTRY);

  /** A name is also the name of a run's directory. */
  private static final int MAX_NAME_LENGTH = 200;

  private static final Pattern LAST_MODIFIER = Pattern.compile("(.+)-(with|without)-(.+)");

  public ControlSet {
    Set<Control> copy = EnumSet.noneOf(Control.class);
    copy.addAll(controls);
    controls = Collections.unmodifiableSet(copy);
  }

  /**
   * Parses a named set or a peer's name, followed by any number of {@code -with-A+B} and {@code
   * -without-A+B}.
   *
   * @throws IllegalArgumentException naming the valid entries
   */
  public static ControlSet parse(String name) {
    if (name.length() > MAX_NAME_LENGTH) {
      throw new IllegalArgumentException(
          "controls must have at most " + MAX_NAME_LENGTH + " characters, got " + name.length());
    }
    if (name.equals(RESCUE.name)) {
      return RESCUE;
    }
    Matcher modifier = LAST_MODIFIER.matcher(name);
    if (!modifier.matches()) {
      return parseBase(name);
    }
    ControlSet base = parse(modifier.group(1));
    if (base.equals(RESCUE)) {
      throw new IllegalArgumentException(
          "rescue takes no -with or -without, got '" + name + "'; use a set_controls action");
    }
    boolean isAdded = modifier.group(2).equals("with");
    Set<Control> controls = EnumSet.noneOf(Control.class);
    controls.addAll(base.controls);
    PeerLimiter peer = base.peer;
    for (String part : modifier.group(3).split("\\+", -1)) {
      Optional<PeerLimiter> namedPeer = findPeer(part);
      if (isAdded && namedPeer.isPresent()) {
        peer = namedPeer.get();
        controls.remove(Control.ADMISSION);
      } else if (isAdded) {
        controls.add(parseControl(part, name));
      } else {
        controls.remove(parseControl(part, name));
      }
    }
    return new ControlSet(name, controls, peer);
  }

  /** As {@link #parse}, for a set that a running chain switches to. */
  public static ControlSet parseSwitchTarget(String name) {
    if (name.equals(RESCUE.name)) {
      throw new IllegalArgumentException("'rescue' describes a whole run; switch to 'on' instead");
    }
    return parse(name);
  }

  public static List<ControlSet> parseAll(String... names) {
    return Arrays.stream(names).map(ControlSet::parse).toList();
  }

  private static ControlSet parseBase(String name) {
    return NAMED_SETS.stream()
        .filter(set -> set.name.equals(name))
        .findAny()
        .or(
            () ->
                findPeer(name)
                    .map(
                        peer ->
                            new ControlSet(
                                name, Set.of(Control.DEADLINES, Control.RETRY_BUDGET), peer)))
        .orElseThrow(() -> createSyntaxError(name));
  }

  private static Optional<PeerLimiter> findPeer(String name) {
    return Arrays.stream(PeerLimiter.values())
        .filter(peer -> peer.getName().equals(name))
        .findAny();
  }

  private static Control parseControl(String part, String name) {
    return Arrays.stream(Control.values())
        .filter(control -> control.getName().equals(part))
        .findAny()
        .orElseThrow(() -> createSyntaxError(name));
  }

  private static IllegalArgumentException createSyntaxError(String name) {
    return new IllegalArgumentException(
        "unknown controls '%s'; expected rescue, or one of %s or a peer in %s, optionally followed by -with-A+B or -without-A+B, where A and B are in %s"
            .formatted(
                name,
                NAMED_SETS,
                Arrays.stream(PeerLimiter.values()).map(PeerLimiter::getName).toList(),
                Arrays.stream(Control.values()).map(Control::getName).toList()));
  }

  /** Returns whether {@code other} selects the same run, however its name is written. */
  public boolean isEquivalentTo(ControlSet other) {
    return controls.equals(other.controls)
        && peer == other.peer
        && equals(RESCUE) == other.equals(RESCUE);
  }

  public boolean has(Control control) {
    return controls.contains(control);
  }

  /** Returns whether riders that can cooperate accept a 503 as final and mark their retries. */
  public boolean hasCooperativeRiders() {
    return has(Control.RETRY_BUDGET);
  }

  /** Returns whether cooperative riders avoid a failed gateway by themselves. */
  public boolean hasRiderFailover() {
    return hasCooperativeRiders() && has(Control.FAILOVER);
  }

  @Override
  public String toString() {
    return name;
  }
}
