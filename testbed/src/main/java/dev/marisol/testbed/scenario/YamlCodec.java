package dev.marisol.testbed.scenario;

import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.apache.commons.io.IOUtils;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.DumperOptions.FlowStyle;
import org.yaml.snakeyaml.DumperOptions.ScalarStyle;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeId;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.resolver.Resolver;

/** Converts between YAML text and {@link Value} trees, within limits of size and nesting. */
final class YamlCodec {
  private static final int MAX_CHARACTERS = 8 << 20;

  /** The parser's time is quadratic in the length of a token, which a line bounds. */
  private static final int MAX_LINE_LENGTH = 1 << 20;

  private static final int MAX_DEPTH = 8;

  /** Bounds the tree after aliases are expanded. */
  private static final int MAX_VALUES = 400_000;

  private static final Resolver RESOLVER = new Resolver();

  private final IntFunction<String> originOfLine;
  private int valueCount;

  private YamlCodec(IntFunction<String> originOfLine) {
    this.originOfLine = originOfLine;
  }

  /** Parses one document. {@code originOfLine} labels a line number, which counts from 1. */
  static Value parse(Reader reader, IntFunction<String> originOfLine) {
    LoaderOptions options = new LoaderOptions();
    options.setCodePointLimit(MAX_CHARACTERS);
    String text = readText(reader, originOfLine);
    try {
      Node root = new Yaml(options).compose(new StringReader(text));
      return root == null
          ? new Value.Absent(originOfLine.apply(1))
          : new YamlCodec(originOfLine).toValue(root, 0);
    } catch (MarkedYAMLException e) {
      String origin = originOfLine.apply(e.getProblemMark().getLine() + 1);
      throw new ScenarioException(
          "%s: invalid YAML: %s%s%s\n%s"
              .formatted(
                  origin,
                  e.getContext() == null ? "" : e.getContext() + ", ",
                  e.getProblem(),
                  describeNoBreakSpace(text),
                  e.getProblemMark().get_snippet()),
          e);
    } catch (YAMLException e) {

      throw new ScenarioException(originOfLine.apply(1) + ": invalid YAML: " + e.getMessage(), e);
    }
  }

  /** Text from a web page or a chat can have one, which is invisible and fails a later line. */
  private static String describeNoBreakSpace(String text) {
    int index = text.indexOf('\u00a0');
    return index < 0
        ? ""
        : "; line %d has a no-break space (U+00A0), which YAML does not take for a space"
            .formatted(text.substring(0, index + 1).lines().count());
  }

  private static String readText(Reader reader, IntFunction<String> originOfLine) {
    StringWriter text = new StringWriter();
    try {
      IOUtils.copyLarge(reader, text, 0, MAX_CHARACTERS + 1L);
    } catch (CharacterCodingException e) {
      throw new ScenarioException(originOfLine.apply(1) + ": a scenario must be UTF-8 text", e);
    } catch (IOException e) {
      throw new ScenarioException(originOfLine.apply(1) + ": cannot be read: " + e, e);
    }
    if (text.getBuffer().length() > MAX_CHARACTERS
        || text.toString().lines().anyMatch(line -> line.length() > MAX_LINE_LENGTH)) {
      throw new ScenarioException(
          "%s: a scenario must have at most %d characters, and %d in one line"
              .formatted(originOfLine.apply(1), MAX_CHARACTERS, MAX_LINE_LENGTH));
    }
    return text.toString();
  }

  static String format(Value value) {
    return format(value, FlowStyle.BLOCK);
  }

  /** Returns one line, as {@code --set} takes it. */
  static String formatInline(Value value) {
    return format(value, FlowStyle.FLOW).strip();
  }

  private static String format(Value value, FlowStyle style) {
    DumperOptions options = new DumperOptions();
    options.setSplitLines(false);
    options.setIndicatorIndent(2);
    options.setIndentWithIndicator(true);
    StringWriter text = new StringWriter();
    new Yaml(options).serialize(toNode(value, style), text);
    return text.toString();
  }

  private Value toValue(Node node, int depth) {
    String origin = getOrigin(node);
    if (depth > MAX_DEPTH || ++valueCount > MAX_VALUES) {
      throw new ScenarioException(
          "%s: a scenario must have at most %d values and %d levels of nesting"
              .formatted(origin, MAX_VALUES, MAX_DEPTH));
    }
    if (node instanceof SequenceNode sequence) {
      return new Value.Sequence(
          origin, sequence.getValue().stream().map(item -> toValue(item, depth + 1)).toList());
    }
    if (node instanceof MappingNode mapping) {
      Map<String, Value> entries = new LinkedHashMap<>();
      for (NodeTuple entry : mapping.getValue()) {
        if (!(entry.getKeyNode() instanceof ScalarNode key)) {
          throw new ScenarioException(getOrigin(entry.getKeyNode()) + ": a key must be text");
        }
        if (entries.put(key.getValue(), toValue(entry.getValueNode(), depth + 1)) != null) {
          throw new ScenarioException(getOrigin(key) + ": duplicate key " + key.getValue());
        }
      }
      return new Value.Mapping(origin, entries);
    }
    return node.getTag().equals(Tag.NULL)
        ? new Value.Absent(origin)
        : new Value.Scalar(origin, ((ScalarNode) node).getValue());
  }

  private String getOrigin(Node node) {
    return originOfLine.apply(node.getStartMark().getLine() + 1);
  }

  private static Node toNode(Value value, FlowStyle style) {
    if (value instanceof Value.Scalar scalar) {
      return toScalarNode(scalar.text());
    }
    if (value instanceof Value.Sequence sequence) {
      List<Node> elements =
          sequence.elements().stream().map(element -> toNode(element, FlowStyle.FLOW)).toList();
      return new SequenceNode(Tag.SEQ, elements, style);
    }
    if (value instanceof Value.Mapping mapping) {
      List<NodeTuple> entries = new ArrayList<>();
      mapping
          .entries()
          .forEach(
              (key, item) -> entries.add(new NodeTuple(toScalarNode(key), toNode(item, style))));
      return new MappingNode(Tag.MAP, entries, style);
    }
    return new ScalarNode(Tag.NULL, "null", null, null, ScalarStyle.PLAIN);
  }

  /** Leaves numbers and booleans unquoted, and quotes text that would be read as another type. */
  private static Node toScalarNode(String text) {
    Tag tag = RESOLVER.resolve(NodeId.scalar, text, true);
    boolean isPlain = List.of(Tag.INT, Tag.FLOAT).contains(tag) || text.matches("true|false");
    boolean needsEscapes = !text.chars().allMatch(character -> character >= ' ' && character < 127);
    ScalarStyle style = needsEscapes ? ScalarStyle.DOUBLE_QUOTED : ScalarStyle.PLAIN;
    return new ScalarNode(isPlain ? tag : Tag.STR, text, null, null, style);
  }
}
