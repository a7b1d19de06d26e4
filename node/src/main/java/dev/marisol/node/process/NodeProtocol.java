package dev.marisol.node.process;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** The codecs of the lines on a node's standard input and output. */
public final class NodeProtocol {
  public static final RecordLineCodec<NodeLaunch> LAUNCH = new RecordLineCodec<>(NodeLaunch.class);
  public static final RecordLineCodec<NodeCommand> COMMANDS =
      new RecordLineCodec<>(NodeCommand.class);

  private static final String READY = "ready";
  private static final String CONFIRMED = "confirmed";
  private static final String FILES_VERIFIED = "verified";
  private static final String GENERATIONS_PREFIX = "generations ";

  private NodeProtocol() {}

  /** Returns a word with any arguments, or the time and values of a sample, separated by spaces. */
  static String encodeEvent(NodeEvent event) {
    if (event instanceof NodeEvent.FilesVerified) {
      return FILES_VERIFIED;
    }
    if (event instanceof NodeEvent.GenerationsCommitted commit) {
      return commit.generations().stream()
          .map(String::valueOf)
          .collect(Collectors.joining(" ", GENERATIONS_PREFIX, ""));
    }
    if (!(event instanceof NodeEvent.MetricsRead sample)) {
      return event instanceof NodeEvent.Ready ? READY : CONFIRMED;
    }
    StringBuilder line = new StringBuilder().append(sample.nanoTime());
    for (long value : sample.values()) {
      line.append(' ').append(value);
    }
    return line.toString();
  }

  public static NodeEvent decodeEvent(String line) {
    if (line.equals(FILES_VERIFIED)) {
      return new NodeEvent.FilesVerified();
    }
    if (line.equals(READY) || line.equals(CONFIRMED)) {
      return line.equals(READY) ? new NodeEvent.Ready() : new NodeEvent.Confirmed();
    }
    if (line.startsWith(GENERATIONS_PREFIX)) {
      return new NodeEvent.GenerationsCommitted(
          parseNumbers(line.substring(GENERATIONS_PREFIX.length())).stream()
              .map(Math::toIntExact)
              .toList());
    }
    List<Long> numbers = parseNumbers(line);
    return new NodeEvent.MetricsRead(numbers.remove(0), numbers);
  }

  private static List<Long> parseNumbers(String text) {
    List<Long> numbers = new ArrayList<>();
    for (String number : text.split(" ", -1)) {
      numbers.add(Long.parseLong(number));
    }
    return numbers;
  }
}
