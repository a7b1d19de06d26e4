package dev.marisol.testbed.sweep;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.report.NoAnswer;
import dev.marisol.testbed.run.ReplayCommands;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.sweep.PointClassifier.Classification;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.UUID;
import java.util.function.LongFunction;

/** Writes the scenario of each cell of a map, exactly as it was simulated. Thread-safe. */
public record CellFiles(Path outputDirectory) {
  public static final String DIRECTORY_NAME = "cells";

  /** Names the file by its content, so that the name does not depend on the order of the runs. */
  synchronized MapCell writeCell(
      double value,
      SortedMap<Long, Classification> outcomesBySeed,
      LongFunction<ScenarioDocument> documentOfSeed,
      ControlSet controls)
      throws IOException {
    Map.Entry<Long, Classification> worstRun =
        Collections.max(
            outcomesBySeed.entrySet(), Map.Entry.comparingByValue(Classification.ORDER));
    Scenario scenario = documentOfSeed.apply(worstRun.getKey()).resolve();
    byte[] yaml = scenario.yaml().getBytes(StandardCharsets.UTF_8);
    String name =
        "%s/%016x.yaml"
            .formatted(DIRECTORY_NAME, UUID.nameUUIDFromBytes(yaml).getMostSignificantBits());
    Files.createDirectories(outputDirectory.resolve(DIRECTORY_NAME));
    Path file = Files.write(outputDirectory.resolve(name), yaml);
    String command = ReplayCommands.formatCommand(file.toRealPath(), List.of(controls));
    Classification worst = worstRun.getValue();
    return new MapCell(
        value,
        List.copyOf(outcomesBySeed.keySet()),
        outcomesBySeed.values().stream().map(Classification::region).toList(),
        worstRun.getKey(),
        Double.isNaN(worst.lossRatio()) ? null : worst.lossRatio(),
        worst.slowLostRequests(),
        worst.maxP99LatencyMs() == null ? null : NoAnswer.toFileValue(worst.maxP99LatencyMs()),
        worst.withinLimits(),
        worst.stoppedEarly(),
        name,
        command);
  }
}
