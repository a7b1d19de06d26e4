package dev.marisol.services.store.replication;

import dev.marisol.services.settings.Topology;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The silent replicas that a replica without a leader waits for. It logs each change. */
public final class AwaitedReplicas {
  private static final Logger LOGGER = LoggerFactory.getLogger(AwaitedReplicas.class);

  private final Topology topology;
  private final int nodeIndex;
  private volatile int replicaMask;

  AwaitedReplicas(Topology topology, int nodeIndex) {
    this.topology = topology;
    this.nodeIndex = nodeIndex;
  }

  /** Tells an operator whom {@code nodeIndex} waits for, and what to do. */
  public static String describeWait(Topology topology, int nodeIndex, long replicaMask) {
    int shard = topology.getShard(nodeIndex);
    String names =
        IntStream.range(0, topology.replicas())
            .filter(replica -> (replicaMask >> replica & 1) != 0)
            .mapToObj(replica -> topology.getNodeName(topology.getStoreIndex(shard, replica)))
            .collect(Collectors.joining(", "));
    return ("%s has no leader and waits for %s. Resume, reconnect or start %s: marisol fault DIR"
            + " restart %s --duration 1ms (add --disk empty only if its data is lost)")
        .formatted(
            topology.getNodeName(nodeIndex),
            names,
            Long.bitCount(replicaMask) == 1 ? "it" : "each",
            Long.bitCount(replicaMask) == 1 ? names : "NAME");
  }

  /** Tells an operator that the gate of {@code other} no longer needs {@code excluded}. */
  static void logExclusion(Member excluded, Member other) {
    LOGGER.warn(
        "replica {} of this shard is stopped and excluded, so replica {} can restart without it",
        excluded.replica(),
        other.replica());
  }

  /** Returns a bit for each awaited replica. Thread-safe. */
  int getMask() {
    return replicaMask;
  }

  void setMask(int newMask) {
    if (newMask == replicaMask) {
      return;
    }
    replicaMask = newMask;
    if (newMask == 0) {
      LOGGER.warn("{} no longer waits for another replica", topology.getNodeName(nodeIndex));
    } else {
      LOGGER.warn("{}", describeWait(topology, nodeIndex, newMask));
    }
  }
}
