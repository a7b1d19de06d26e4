package dev.marisol.testbed.scenario;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import java.time.Duration;
import java.util.List;

/** What an operator does during a run. Times count from the start of the measured period. */
public sealed interface Action {
  /** The values of the {@code type} key. */
  enum Type {
    SET_CONTROLS,
    THROTTLE,
    SET,
    RESTART,
    SCALE
  }

  Type type();

  Duration at();

  /** Returns how long the action lasts: zero for a change that stays. */
  default Duration duration() {
    return Duration.ZERO;
  }

  default Duration getEnd() {
    return at().plus(duration());
  }

  /** Returns a short label, such as {@code restart booking}. */
  String getLabel();

  /** Switches every node to {@code controls}. Riders keep their behavior. */
  record SetControls(Duration at, ControlSet controls) implements Action {
    @Override
    public Type type() {
      return Type.SET_CONTROLS;
    }

    @Override
    public String getLabel() {
      return "controls " + controls;
    }
  }

  /** The gateways shed all but {@code admittedShare} of the attempts that reach them. */
  record Throttle(Duration at, Duration duration, double admittedShare) implements Action {
    @Override
    public Type type() {
      return Type.THROTTLE;
    }

    @Override
    public String getLabel() {
      return "throttle to " + Field.formatNumber(admittedShare);
    }
  }

  /**
   * Changes one key of the scenario on every node.
   *
   * @param chain the scenario after this and all earlier changes, without faults or actions
   */
  record SetKey(Duration at, String key, String value, Scenario chain) implements Action {
    @Override
    public Type type() {
      return Type.SET;
    }

    @Override
    public String getLabel() {
      return "set " + key + "=" + value;
    }
  }

  /**
   * Adds nodes to {@code tier}, or gracefully removes its last ones, until it has {@code count}.
   */
  record Scale(Duration at, Tier tier, int count) implements Action {
    @Override
    public Type type() {
      return Type.SCALE;
    }

    @Override
    public String getLabel() {
      return "scale " + tier.getName() + " to " + count;
    }
  }

  /** SIGKILL, then a new process after {@code duration}. */
  record Restart(Duration at, Duration duration, List<Target> targets) implements Action {
    @Override
    public Type type() {
      return Type.RESTART;
    }

    @Override
    public String getLabel() {
      return "restart " + Target.joinNames(targets);
    }
  }
}
