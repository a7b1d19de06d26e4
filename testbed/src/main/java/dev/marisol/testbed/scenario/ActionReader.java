package dev.marisol.testbed.scenario;

import dev.marisol.services.settings.ControlSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Reads the {@code actions} list. */
final class ActionReader {
  static final int MAX_ACTIONS = 100;

  /** The keys that a running node can change. Riders' settings are not an operator's to change. */
  static final List<String> SETTABLE_KEYS =
      List.of(
          "gateway.timeout",
          "gateway.retries",
          "gateway.backoff",
          "booking.timeout",
          "booking.retries",
          "booking.backoff",
          "cache.ttl");

  private final FaultReader faultReader;

  /** The document after the {@code set} actions that have been read. */
  private Field root;

  ActionReader(Field root, Scenario chain) {
    this.root = root;

    faultReader = new FaultReader(chain);
  }

  /** Returns the keys that an action of {@code type} requires. */
  static List<String> listKeys(Action.Type type) {
    return switch (type) {
      case SET_CONTROLS -> List.of("at", "type", "controls");
      case THROTTLE -> List.of("at", "type", "duration", "admit");
      case SET -> List.of("at", "type", "key", "value");
      case RESTART -> List.of("at", "type", "duration", "target");
      case SCALE -> List.of("at", "type", "target", "count");
    };
  }

  /** Returns the actions in ascending order of start time. */
  List<Action> readActions() {
    Field list = root.get("actions");
    List<Field> entries = new ArrayList<>(list.readList());
    if (entries.size() > MAX_ACTIONS) {
      throw list.createError("must have at most " + MAX_ACTIONS + " entries");
    }
    entries.sort(Comparator.comparing(ActionReader::readStart));
    List<Action> actions = new ArrayList<>();
    for (Field entry : entries) {
      actions.add(readAction(entry));
    }
    return List.copyOf(actions);
  }

  private Action readAction(Field entry) {
    Action.Type type = entry.get("type").readEnum(Action.Type.class);
    entry.rejectUnknownKeys(listKeys(type));
    Duration at = readStart(entry);
    return switch (type) {
      case SET_CONTROLS -> new Action.SetControls(at, readControls(entry.get("controls")));
      case THROTTLE ->
          new Action.Throttle(
              at, FaultReader.readDuration(entry), entry.get("admit").readDouble(0, 1));
      case SET -> readSetKey(entry, at);
      case SCALE ->
          new Action.Scale(
              at,
              ScalingReader.readTier(entry.get("target")),
              ScalingReader.readCount(entry.get("count")));
      case RESTART ->
          new Action.Restart(
              at, FaultReader.readDuration(entry), faultReader.readTargets(entry.get("target")));
    };
  }

  private Action readSetKey(Field entry, Duration at) {
    String key = entry.get("key").readChoice(SETTABLE_KEYS);
    Value value = entry.get("value").value();
    root = new Field("", KeyPaths.replaceValue(root.value(), key, value));
    Scenario chain = ScenarioReader.readChain(root);
    return new Action.SetKey(at, key, YamlCodec.format(value).strip().replace("\n", ", "), chain);
  }

  private static ControlSet readControls(Field field) {
    String name = field.readText();
    try {
      return ControlSet.parseSwitchTarget(name);
    } catch (IllegalArgumentException e) {
      throw new ScenarioException(
          field.value().origin() + ": " + field.path() + ": " + e.getMessage(), e);
    }
  }

  private static Duration readStart(Field entry) {
    return entry.get("at").readDuration(FaultScheduleReader.MIN_START);
  }
}
