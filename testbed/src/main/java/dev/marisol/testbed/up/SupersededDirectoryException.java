package dev.marisol.testbed.up;

import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.hosts.HostList;
import dev.marisol.testbed.repair.RepairFile;
import dev.marisol.testbed.repair.RepairReport;
import dev.marisol.testbed.run.JsonFiles;
import dev.marisol.testbed.up.HostMessage.Report;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Ends a start of {@code marisol up} whose directory holds repairs or members that its chain lacks.
 * Running nodes only ever adopt later addresses, so the host must start again.
 */
final class SupersededDirectoryException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final transient Report report;
  private final transient RepairReport repairs;

  /** {@code repairs} replace this host's, and {@code report} has the rest of the chain's state. */
  SupersededDirectoryException(Report report, RepairReport repairs) {
    super(
        ("This directory has repairs or resizes that the chain on host %d lacks: it missed a"
                + " restore, or is of a copy. Starting again with those of the chain.")
            .formatted(report.host()));
    this.report = report;
    this.repairs = repairs;
  }

  /**
   * Rewrites the files in {@code directory}, once no task of the ended start can. The restores come
   * last, so that the next start after a crash finds the same difference again.
   *
   * @param listedHosts those of the command line
   */
  void rewriteFiles(Path directory, Topology topology, HostList listedHosts) throws IOException {
    JsonFiles.replaceFile(
        directory.resolve(MembershipFile.FILE_NAME),
        MembershipFile.create(report.addedHosts(), topology, report.tiers()));
    RepairFile.writeState(
        directory, listedHosts.createRepairSettings(topology, null), report.addedHosts(), repairs);
    ClusterData data = new ClusterData(directory);
    data.saveRestores(data.getMarks().adoptRestores(report.marks()));
  }
}
