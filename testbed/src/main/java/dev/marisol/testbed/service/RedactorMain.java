package dev.marisol.testbed.service;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Copies its standard input to its standard output without the secrets, in constant memory. It is a
 * process so that it lasts as long as any writer does: a server that a command starts in the
 * background would otherwise get SIGPIPE when the run ends.
 */
public final class RedactorMain {
  private static final String SECRETS_VARIABLE = "MARISOL_SECRETS";
  private static final String REPLACEMENT = "[redacted]";
  private static final int BUFFER_BYTES = 1 << 16;

  /** One character for each byte, the longest secret first. */
  private final List<String> secrets;

  private final Pattern pattern;

  RedactorMain(List<String> secrets) {
    this.secrets =
        secrets.stream()
            .map(secret -> new String(secret.getBytes(UTF_8), ISO_8859_1))
            .sorted(Comparator.comparingInt(String::length).reversed())
            .toList();
    pattern =
        Pattern.compile(this.secrets.stream().map(Pattern::quote).collect(Collectors.joining("|")));
  }

  public static void main(String[] arguments) throws IOException {
    new RedactorMain(System.getenv().getOrDefault(SECRETS_VARIABLE, "").lines().toList())
        .copyRedacted(System.in, new FileOutputStream(FileDescriptor.out));
  }

  /** {@code secrets} is not empty, and each is one line. */
  static ProcessBuilder createBuilder(List<String> secrets) {
    ProcessBuilder builder =
        SessionCommand.createBuilder(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx32m",
                "-XX:+UseSerialGC",
                "-XX:-UsePerfData",
                "-cp",
                System.getProperty("java.class.path"),
                RedactorMain.class.getName()));
    builder.environment().keySet().removeIf(name -> name.matches(".*JAVA_(TOOL_)?OPTIONS"));
    builder.environment().put(SECRETS_VARIABLE, String.join("\n", secrets));
    return builder.redirectError(ProcessBuilder.Redirect.DISCARD);
  }

  void copyRedacted(InputStream input, OutputStream output) throws IOException {
    byte[] buffer = new byte[BUFFER_BYTES];
    String pending = "";
    for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
      String text = pending + new String(buffer, 0, length, ISO_8859_1);
      pending = writeRedacted(text, findPartialSecret(text), output);
    }
    writeRedacted(pending, pending.length(), output);
  }

  /** Returns the index from which {@code text} is the start of a secret, or else its length. */
  private int findPartialSecret(String text) {
    int index = Math.max(0, text.length() - secrets.get(0).length());
    while (index < text.length() && !isPartialSecret(text.substring(index))) {
      index++;
    }
    return index;
  }

  private boolean isPartialSecret(String text) {
    return secrets.stream()
        .anyMatch(secret -> secret.length() > text.length() && secret.startsWith(text));
  }

  /** Writes up to {@code endIndex}, or to the end of a secret across it, and returns the rest. */
  private String writeRedacted(String text, int endIndex, OutputStream output) throws IOException {
    StringBuilder redacted = new StringBuilder();
    int index = 0;
    for (Matcher match = pattern.matcher(text); match.find() && match.start() < endIndex; ) {
      redacted.append(text, index, match.start()).append(REPLACEMENT);
      index = match.end();
    }
    int restIndex = Math.max(index, endIndex);
    output.write(redacted.append(text, index, restIndex).toString().getBytes(ISO_8859_1));
    return text.substring(restIndex);
  }
}
