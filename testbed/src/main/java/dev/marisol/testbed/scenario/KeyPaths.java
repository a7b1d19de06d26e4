package dev.marisol.testbed.scenario;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Reads and replaces values by dotted path, such as {@code faults.0.duration}. */
final class KeyPaths {
  private static final int MAX_KEYS = 6;

  private KeyPaths() {}

  static Field findField(Field root, String path) {
    Field field = root;
    for (String key : splitPath(path)) {
      field = getChild(field, key);
    }
    return field;
  }

  /** Returns a copy of {@code root}, with any missing parent of {@code path} created. */
  static Value replaceValue(Value root, String path, Value replacement) {
    return replaceValue(new Field("", root), splitPath(path), replacement);
  }

  /**
   * Returns a copy of {@code root} without the entry at {@code path}, whose parents are mappings.
   */
  static Value removeValue(Value root, String path) {
    String[] keys = path.split("\\.", 2);
    Map<String, Value> entries = new LinkedHashMap<>(new Field("", root).readMapping().entries());
    entries.computeIfPresent(
        keys[0], (key, child) -> keys.length == 1 ? null : removeValue(child, keys[1]));
    return new Value.Mapping(root.origin(), entries);
  }

  private static List<String> splitPath(String path) {
    return List.of(path.split("\\.", MAX_KEYS));
  }

  private static Value replaceValue(Field parent, List<String> keys, Value replacement) {
    if (keys.isEmpty()) {
      return replacement;
    }
    String key = keys.get(0);
    boolean isList =
        parent.value() instanceof Value.Sequence || (parent.isAbsent() && isIndex(key));
    Field child = getChild(parent, key);
    if (child.isAbsent()) {
      child = new Field(child.path(), new Value.Absent(replacement.origin()));
    }
    Value changedChild = replaceValue(child, keys.subList(1, keys.size()), replacement);
    if (!isList) {
      return parent.readMapping().withEntry(key, changedChild);
    }
    List<Value> elements = new ArrayList<>(parent.readList().stream().map(Field::value).toList());
    if (!isIndex(key) || Integer.parseInt(key) > elements.size()) {
      throw new ScenarioException(
          "%s: %s must be followed by an index from 0 to %d, got \"%s\""
              .formatted(replacement.origin(), parent.path(), elements.size(), key));
    }
    if (Integer.parseInt(key) == elements.size()) {
      elements.add(changedChild);
    } else {
      elements.set(Integer.parseInt(key), changedChild);
    }
    return new Value.Sequence(parent.value().origin(), elements);
  }

  private static Field getChild(Field parent, String key) {
    if (!(parent.value() instanceof Value.Sequence sequence)) {
      return parent.get(key);
    }
    return isIndex(key) && Integer.parseInt(key) < sequence.elements().size()
        ? parent.readList().get(Integer.parseInt(key))
        : new Field(parent.path() + "." + key, new Value.Absent(sequence.origin()));
  }

  private static boolean isIndex(String key) {
    return key.matches("[0-9]{1,9}");
  }
}
