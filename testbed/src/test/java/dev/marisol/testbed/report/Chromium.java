package dev.marisol.testbed.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Renders pages in the headless Chromium that is on PATH. */
final class Chromium {
  private static final long TIMEOUT_SECONDS = 120;
  private static final Pattern SCRIPT_OR_STYLE =
      Pattern.compile("<(script|style)\\b.*?</\\1>", Pattern.DOTALL);

  private Chromium() {}

  /**
   * Returns the DOM of {@code page}, without scripts and styles, after 3 s of virtual time. Fails
   * on any console message. Without Chromium it skips the test, or fails it if CI is {@code true}.
   */
  static String renderPage(URI page, Path workDirectory, String... options)
      throws IOException, InterruptedException {
    List<String> command = buildCommand(workDirectory);
    command.addAll(List.of("--virtual-time-budget=3000", "--dump-dom"));
    command.addAll(List.of(options));
    command.add(page.toString());
    Path dom = workDirectory.resolve("dom.html");
    Path log = workDirectory.resolve("chromium.log");
    Process process =
        new ProcessBuilder(command)
            .redirectOutput(dom.toFile())
            .redirectError(log.toFile())
            .start();
    try {
      assertThat(process.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS)).as("Chromium exits").isTrue();
    } finally {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
    assertThat(process.exitValue()).as(Files.readString(log)).isZero();
    // The browser's own interface logs to the console too, from chrome:// sources.
    assertThat(Files.readAllLines(log))
        .noneMatch(line -> line.contains(":CONSOLE") && !line.contains("source: chrome://"));
    return SCRIPT_OR_STYLE.matcher(Files.readString(dom)).replaceAll("");
  }

  /** Returns a mutable command that starts a headless browser with a profile of its own. */
  static List<String> buildCommand(Path workDirectory) {
    List<String> command =
        new ArrayList<>(
            List.of(
                findExecutable().toString(),
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--enable-logging=stderr",
                "--user-data-dir=" + workDirectory.resolve("profile")));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--no-sandbox"); // Chromium does not start as root without it.
    }
    return command;
  }

  private static Path findExecutable() {
    Optional<Path> executable =
        Pattern.compile(File.pathSeparator)
            .splitAsStream(System.getenv("PATH"))
            .flatMap(
                directory ->
                    Stream.of("chromium", "chromium-browser", "google-chrome")
                        .map(name -> Path.of(directory, name)))
            .filter(Files::isExecutable)
            .findFirst();
    assumeTrue(
        executable.isPresent() || "true".equals(System.getenv("CI")), "chromium is not on PATH");
    return executable.orElseThrow(
        () -> new AssertionError("CI is true and chromium is not on PATH"));
  }
}
