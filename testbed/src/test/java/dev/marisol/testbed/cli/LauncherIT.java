package dev.marisol.testbed.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.lang3.StringUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LauncherIT {
  private static final Path TARGET = Path.of("target").toAbsolutePath();

  @TempDir Path directory;

  /** Runs a command with the test's {@code tools} first on the path, and returns its output. */
  private String runCommand(int expectedStatus, Object... command)
      throws IOException, InterruptedException {
    ProcessBuilder builder =
        new ProcessBuilder(Arrays.stream(command).map(String::valueOf).toList())
            .directory(directory.toFile())
            .redirectErrorStream(true);
    builder
        .environment()
        .merge(
            "PATH",
            directory.resolve("tools").toString(),
            (path, tools) -> tools + File.pathSeparator + path);
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isEqualTo(expectedStatus);
    return output;
  }

  @Test
  @DisabledIfSystemProperty(
      named = "quick",
      matches = ".*",
      disabledReason = "-Dquick builds no archive")
  void unpackedArchiveRunsThroughALinkFromAPathWithSpaces() throws Exception {
    Path home = Files.createDirectory(directory.resolve("my programs"));
    try (DirectoryStream<Path> archives = Files.newDirectoryStream(TARGET, "marisol-*.tar.gz")) {
      runCommand(0, "tar", "-xzf", archives.iterator().next(), "-C", home, "--strip-components=1");
    }
    Path link =
        Files.createSymbolicLink(directory.resolve("marisol"), Path.of("my programs/bin/marisol"));

    assertThat(runCommand(0, link, "--version")).matches("marisol [0-9]+\\.[0-9]+\\.[0-9]+\\R");
    assertThat(
            runCommand(0, link, "run", "bronson-retries", "--simulate", "--output", "my results"))
        .containsPattern("verdict +collapsed +recovered");
    assertThat(directory.resolve("my results/report.html")).exists();
    assertThat(runCommand(0, link, "validate", home.resolve("scenarios/surge.yaml")))
        .contains("surge is valid");
    assertThat(runCommand(2, link, "validate", "serge")).contains("did you mean surge?");
  }

  @Test
  void checkoutIsBuiltOnFirstUseAndAfterAnEdit() throws Exception {
    Path checkout = directory.resolve("my checkout");
    Path source = Files.createDirectories(checkout.resolve("testbed/src/main")).resolve("A.java");
    Files.createDirectory(checkout.resolve("scenarios"));
    for (Path file :
        List.of(source, checkout.resolve("pom.xml"), checkout.resolve("testbed/pom.xml"))) {
      Files.createFile(file);
    }
    Path launcher =
        Files.copy(
            Path.of("..", "marisol"),
            checkout.resolve("marisol"),
            StandardCopyOption.COPY_ATTRIBUTES);

    writeFakeMaven("exit 1");
    assertThat(runCommand(2, launcher, "--version")).contains("the build failed");
    String build = "ln -s '" + TARGET.resolve("lib") + "' testbed/target/lib";
    writeFakeMaven(build);
    assertThat(runCommand(0, launcher, "--version")).contains("building");
    assertThat(runCommand(0, launcher, "--version")).doesNotContain("building");
    String settings =
        runCommand(0, "env", "MARISOL_JAVA_OPTS=-XshowSettings:properties", launcher, "--version");
    assertThat(
            runCommand(
                0,
                "env",
                "MARISOL_JAVA_OPTS=-XX:+PrintCommandLineFlags",
                launcher,
                "run",
                "--help"))
        .contains("MaxNewSize=" + (256 << 20));
    Path jar = Path.of(StringUtils.substringBetween(settings, "java.class.path = ", "\n"));
    Instant buildTime =
        Files.getLastModifiedTime(jar.getParent().getParent().resolveSibling("launcher.stamp"))
            .toInstant();
    Files.setLastModifiedTime(source, FileTime.from(buildTime.plusSeconds(1)));
    // It stands for a chain, whose command line names the jars that it starts nodes from.
    Process chain = new ProcessBuilder("sh", "-c", "read line", jar.toString()).start();
    try {
      writeFakeMaven("test -f '" + jar + "' && " + build);
      assertThat(runCommand(0, launcher, "--version")).contains("building");
      assertThat(jar).exists();
    } finally {
      chain.destroyForcibly().waitFor();
    }
  }

  private void writeFakeMaven(String script) throws IOException {
    Path maven = Files.createDirectories(directory.resolve("tools")).resolve("mvn");
    Files.writeString(maven, "#!/bin/sh\n" + script + "\n");
    Files.setPosixFilePermissions(maven, PosixFilePermissions.fromString("rwx------"));
  }
}
