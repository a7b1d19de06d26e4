package dev.marisol.testbed.report;

import dev.marisol.checker.RunChecker;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.verdict.ValidityCheck;
import dev.marisol.testbed.run.RunNotes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/**
 * One run's exit status, and its headline with any failed limit.
 *
 * @param isOnlyUnhealthyBeforeTrigger whether low goodput alone makes the run invalid
 */
public record RunAssessment(int exitStatus, String summary, boolean isOnlyUnhealthyBeforeTrigger) {
  public static RunAssessment assessRun(Path runDirectory) throws IOException {
    RunResult result = RunChecker.checkRun(List.of(runDirectory));
    List<LabelledRun> runs =
        List.of(new LabelledRun(result.run().controls(), result, RunNotes.NONE));
    String failedLimits =
        Assertion.assessRun(result).stream()
            .filter(assertion -> assertion.status().exitStatus != 0)
            .filter(assertion -> !List.of("verdict", "recovery").contains(assertion.name()))
            .map(assertion -> " " + assertion.name() + ": " + assertion.message())
            .collect(Collectors.joining());
    return new RunAssessment(
        Assertion.getExitStatus(runs),
        Headline.describeVerdicts(runs) + failedLimits,
        !result.invalidReasons().isEmpty()
            && result.invalidReasons().stream()
                .allMatch(reason -> reason.startsWith(ValidityCheck.UNHEALTHY_START)));
  }
}
