package dev.marisol.testbed.cluster;

import dev.marisol.node.process.ReplicaMarkFile;
import dev.marisol.services.store.ledger.RequiredMarks;
import java.nio.file.Path;

/** Remembers how far each shard has come, beyond the life of its replicas' directories. */
public interface MarkRecorder {
  /** Reads the marks that this host's replicas have written. Blocks briefly. */
  void collectMarks();

  /** Returns the marks that a replica of {@code shard} must include before it serves. */
  RequiredMarks getRequiredMarks(int shard);

  /** Returns the path of the {@link ReplicaMarkFile} of a replica on this host. */
  Path getMarkPath(String replicaName, int generation);
}
