package dev.marisol.testbed.repair;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.run.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.commons.lang3.Validate;

/**
 * The contents of {@code repairs.json}, which a host writes at its chain's first repair. It names
 * replicas, since their node indexes change with the other tiers' node counts.
 *
 * @param originalReplicas those that this host had before any repair
 * @param addedHosts the entries of {@code --added-hosts}, which the other values may refer to.
 *     Format version 1 lacks them
 * @param generations of the replicas that repairs have built, on any host
 * @param learnerGenerations of this host's learners
 * @param retirementCounts by host. See {@link ReplicaLocations}
 */
public record RepairFile(
    int formatVersion,
    int hostIndex,
    List<String> originalReplicas,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> addedHosts,
    Map<String, Integer> generations,
    Map<String, Integer> learnerGenerations,
    Map<Integer, Integer> retirementCounts) {
  public static final String FILE_NAME = "repairs.json";

  private static final int FORMAT_VERSION = 2;

  public RepairFile {
    originalReplicas = List.copyOf(originalReplicas);
    addedHosts = List.copyOf(addedHosts);
    generations = new TreeMap<>(Map.copyOf(generations));
    learnerGenerations = new TreeMap<>(Map.copyOf(learnerGenerations));
    retirementCounts = new TreeMap<>(Map.copyOf(retirementCounts));
  }

  /**
   * Returns the saved state in {@code directory}, which is {@link RepairReport#NONE} without the
   * file.
   *
   * @throws IOException if the file is not one of a chain with these settings
   */
  public static RepairReport readState(Path directory, RepairSettings settings) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      return RepairReport.NONE;
    }
    try {
      return JsonFiles.findValue(file, RepairFile.class)
          .orElseThrow(() -> new IllegalArgumentException("its contents are damaged"))
          .toState(settings);
    } catch (IllegalArgumentException invalid) {
      throw new IOException(
          ("cannot use %s: %s. Use the --hosts, --host-index and topology that created it, or move it"
                  + " away if another host has its own")
              .formatted(file, invalid.getMessage()),
          invalid);
    }
  }

  /**
   * Returns the added hosts of the file in {@code directory}, or none if it is missing or damaged.
   */
  public static List<String> readAddedHosts(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    return Files.isRegularFile(file)
        ? JsonFiles.findValue(file, RepairFile.class).map(RepairFile::addedHosts).orElse(List.of())
        : List.of();
  }

  /** Replaces the file in {@code directory} atomically. */
  public static void writeState(
      Path directory, RepairSettings settings, List<String> addedHosts, RepairReport state)
      throws IOException {
    Topology topology = settings.topology();
    JsonFiles.replaceFile(
        directory.resolve(FILE_NAME),
        new RepairFile(
            FORMAT_VERSION,
            settings.localHost(),
            listOriginalReplicas(settings),
            addedHosts,
            toNames(topology, state.locations().generationsByNode()),
            toNames(topology, state.learnerGenerationsByNode()),
            state.locations().retirementCountsByHost()));
  }

  private RepairReport toState(RepairSettings settings) {
    Validate.isTrue(
        formatVersion >= 1 && formatVersion <= FORMAT_VERSION,
        "format_version must be in [1, %d], got %d",
        FORMAT_VERSION,
        formatVersion);
    Validate.isTrue(
        hostIndex == settings.localHost()
            && originalReplicas.equals(listOriginalReplicas(settings)),
        "it is of host %d with the original replicas %s, got host %d with %s",
        hostIndex,
        originalReplicas,
        settings.localHost(),
        listOriginalReplicas(settings));
    Topology topology = settings.topology();
    RepairReport state =
        new RepairReport(
            new ReplicaLocations(toNodes(topology, generations), retirementCounts),
            false,
            toNodes(topology, learnerGenerations),
            List.of());
    state.checkBounds(topology, settings.countHosts());
    learnerGenerations.forEach(
        (name, generation) ->
            Validate.isTrue(
                ReplicaLocations.getHost(generation) == settings.localHost(),
                "the learner of %s must be of host %d, got host %d",
                name,
                settings.localHost(),
                ReplicaLocations.getHost(generation)));
    return state;
  }

  private static List<String> listOriginalReplicas(RepairSettings settings) {
    return settings.listReplicas(settings.localHost(), ReplicaLocations.ORIGINAL).stream()
        .map(settings.topology()::getNodeName)
        .toList();
  }

  private static Map<String, Integer> toNames(
      Topology topology, Map<Integer, Integer> valuesByNode) {
    Map<String, Integer> valuesByName = new HashMap<>();
    valuesByNode.forEach((node, value) -> valuesByName.put(topology.getNodeName(node), value));
    return valuesByName;
  }

  private static Map<Integer, Integer> toNodes(
      Topology topology, Map<String, Integer> valuesByName) {
    Map<String, Integer> remaining = new TreeMap<>(valuesByName);
    Map<Integer, Integer> valuesByNode = new HashMap<>();
    for (int index = 0; index < topology.countNodes(Tier.STORE); index++) {
      int node = topology.getFirstIndex(Tier.STORE) + index;
      Integer value = remaining.remove(topology.getNodeName(node));
      if (value != null) {
        valuesByNode.put(node, value);
      }
    }
    Validate.isTrue(remaining.isEmpty(), "the topology has no replicas %s", remaining.keySet());
    return valuesByNode;
  }
}
