package dev.marisol.testbed.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.testbed.run.ExitStatus;
import dev.marisol.testbed.run.LockedDirectory;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class MarisolCommandTest {
  @TempDir Path directory;

  private record Result(int status, String out, String err) {}

  /**
   * Splits {@code commandLine} at spaces, and resolves each word {@code @name} in the directory.
   */
  private Result runCommand(String commandLine) {
    String[] arguments =
        Arrays.stream(commandLine.split(" ", -1))
            .map(
                word ->
                    word.startsWith("@") ? directory.resolve(word.substring(1)).toString() : word)
            .toArray(String[]::new);
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int status =
        MarisolCommand.execute(new PrintWriter(out, true), new PrintWriter(err, true), arguments);
    return new Result(status, out.toString(), err.toString());
  }

  @Test
  void runWritesAnOutputDirectoryThatChecksComparesAndReplays() throws IOException {
    Result run = runCommand("run bronson-retries --simulate --seed 4 --output @first");
    Result replay = runCommand("run @first/scenario.yaml --simulate --output @second");
    Result comparison = runCommand("compare @first @second --output @comparison");

    assertThat(run.status()).as(run.toString()).isZero();
    assertThat(run.out())
        .contains("simulated", "seed 4", "pause store")
        .containsPattern("verdict +collapsed +recovered");
    assertThat(replay.status()).isZero();
    assertThat(directory.resolve("second/result.json"))
        .hasSameTextualContentAs(directory.resolve("first/result.json"));
    assertThat(runCommand("check @first").out()).containsPattern("verdict +collapsed +recovered");
    assertThat(comparison.out()).contains("first: off", "second: on");
    assertThat(directory.resolve("comparison/report.html")).exists();
  }

  @Test
  void secondRunIntoOneDirectoryArchivesTheFirst() {
    runCommand("run bronson-retries --simulate --controls off --output @out");
    runCommand("run bronson-retries --simulate --controls on --output @out");

    assertThat(runCommand("check @out").out()).containsPattern("verdict +recovered\\R");
    assertThat(runCommand("check @out/previous").out()).containsPattern("verdict +collapsed\\R");
    assertThat(runCommand("benchmark --from @out").out())
        .contains("1 recovered")
        .doesNotContain("collapsed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"run bronson-retries --simulate", "sweep bronson-retries"})
  void refusesAnOutputDirectoryThatIsInUse(String command) throws IOException {
    try (LockedDirectory held = LockedDirectory.acquire(directory.resolve("out"))) {
      Path result = Files.writeString(held.getPath().resolve("result.json"), "first");

      Result second = runCommand(command + " --output @out");

      assertThat(second.status()).isEqualTo(ExitStatus.BAD_INPUT);
      assertThat(second.err()).contains("is in use by another marisol command");
      assertThat(result).hasContent("first");
    }
  }

  @Test
  void ranksVariantsInOneTableThatACheckReproduces() throws IOException {
    Files.writeString(
        directory.resolve("fixes.yaml"),
        ScenarioDocument.load("bronson-retries")
            .withAssignment("expect={}")
            .withAssignment(
                """
                variants=
                - {name: today, controls: "off"}
                - {name: ../bigger store, controls: "off", set: {store: {capacity: 3000}}}
                """)
            .resolve()
            .yaml());
    String expectedTable = "(?m)^1 +\\.\\./bigger store +recovered .*\\R2 +today +collapsed";

    Result run = runCommand("run @fixes.yaml --simulate --output @out");

    assertThat(run.status()).as(run.toString()).isZero();
    assertThat(run.out()).containsPattern(expectedTable);
    assertThat(runCommand("check @out").out()).containsPattern(expectedTable);
    assertThat(
            ScenarioDocument.load(
                    directory.resolve("out/02--bigger-store/scenario.yaml").toString())
                .resolve()
                .store())
        .isEqualTo(
            ScenarioDocument.load("bronson-retries")
                .withAssignment("store.capacity=3000")
                .resolve()
                .store());
    assertThat(runCommand("run @fixes.yaml --simulate --controls on").err())
        .contains("--controls has no effect");
    assertThat(runCommand("validate @fixes.yaml --set variants.0.set.sed=1").err())
        .contains("did you mean seed?");
  }

  @Test
  void refusesToReplaceItsInputFile() throws IOException {
    Path input = Files.writeString(directory.resolve("scenario.yaml"), "seed: 5");

    Result run = runCommand("run @scenario.yaml --simulate --output @. --set seed=6");

    assertThat(run.status()).isEqualTo(ExitStatus.BAD_INPUT);
    assertThat(run.err()).contains("would replace the input file");
    assertThat(input).hasContent("seed: 5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"check", "compare"})
  void reportArchivesAnEarlierOne(String command) throws IOException {
    runCommand("run bronson-retries --simulate --controls on --output @out");
    Files.writeString(directory.resolve("out/result.json"), "earlier");

    assertThat(runCommand(command + " @out --output @out").status()).isZero();
    assertThat(directory.resolve("out/previous/result.json")).hasContent("earlier");
    assertThat(directory.resolve("out/on")).isDirectory();
  }

  @Test
  void exitStatusTellsAMismatchFromAnInvalidRun() {
    String run = "run bronson-retries --simulate --controls off --output @out --set ";

    assertThat(runCommand(run + "workload.rate=100").status()).isEqualTo(ExitStatus.VIOLATED);
    assertThat(runCommand(run + "workload.rate=400").status()).isEqualTo(ExitStatus.INVALID);
  }

  @Test
  void benchmarkMergesTheResultsOfSeveralMachines() throws IOException {
    String benchmark = "benchmark bronson-retries --simulate --controls off,on ";
    Result first = runCommand(benchmark + "--seeds 2 --output @a");
    runCommand(benchmark + "--seed 7 --seeds 1 --output @b");

    assertThat(first.status()).as(first.toString()).isZero();
    assertThat(runCommand("benchmark --from @a @b @a").out())
        .containsPattern("off +\\| 1,2,7 \\| 3 collapsed")
        .containsPattern("on +\\| 1,2,7 \\| 3 recovered");
    Files.writeString(
        directory.resolve("b/result.json"), "{\"format_version\": 1, \"runs\": [{}]}");
    assertThat(runCommand("benchmark --from @b").err()).contains("result.json is malformed");
  }

  @Test
  void sweepFindsThePublishedBoundaryOfTheRetryExample() {
    Result sweep =
        runCommand(
            "sweep bronson-retries --x workload.rate=120..200 --rows 0 --seeds 1 --controls off --output @map");

    assertThat(sweep.status()).as(sweep.toString()).isZero();
    assertThat(sweep.out())
        .containsPattern("Safe load .* recovers at 1[45][0-9] requests/s but not at 1[456][0-9]");
    assertThat(directory.resolve("map/sweep.html")).content().contains("class=\"vulnerable\"");
  }

  @Test
  void validateReadsTheForecastAndVariantsOfTheTutorial() {
    Result result = runCommand("validate ../scenarios/tutorial/tonight.yaml");

    assertThat(result.status()).as(result.toString()).isZero();
    assertThat(result.out()).contains("16 rows, span 4,500 s, peak 45,000 requests/s");
  }

  @Test
  void validatePrintsThePrediction() {
    Result result = runCommand("validate steady --scale 1");

    assertThat(result.status()).isZero();
    assertThat(result.out())
        .containsPattern("hit ratio +92.0%")
        .containsPattern("node processes +43");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          run --output @out --set workload.rate=-1    | workload.rate must be a number
          run --output @out --scale 0                 | --scale: scale must be a number
          run --output @out --seed x                  | --seed: seed must be an integer
          run --output @out --controls off,of         | unknown controls 'of'
          run --output @out --controls on,on          | distinct entries
          run --output @out missing.yaml              | no such file or shipped scenario
          run --output @out --simulat                 | --simulate
          sweep --output @out steady                  | give --y
          sweep --output @out --seeds 0               | --seeds must be from 1
          benchmark --output @out --from @out         | --from takes no other argument
          benchmark --from @out                       | holds no result.json
          check @out                                  | is not a directory
          """)
  void badUsageExitsWithTwoBeforeAnythingIsWritten(String commandLine, String expectedMessage) {
    Result result = runCommand(commandLine);

    assertThat(result.status()).isEqualTo(ExitStatus.BAD_INPUT);
    assertThat(result.err()).contains(expectedMessage).doesNotContain("\tat ");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void completionOffersCommandsAndShippedScenarios() {
    assertThat(runCommand("generate-completion").out())
        .contains("sweep", "--controls", "cold-cache");
  }
}
