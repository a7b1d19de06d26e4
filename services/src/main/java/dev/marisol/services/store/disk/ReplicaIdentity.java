package dev.marisol.services.store.disk;

import dev.marisol.services.settings.Inventory;
import dev.marisol.services.settings.Topology;
import io.netty.buffer.ByteBuf;
import java.util.Optional;

/** The settings that a data directory is valid for. Every file begins with them. */
public record ReplicaIdentity(
    int shard, int replica, int shardCount, int replicaCount, Inventory inventory) {
  private static final int FORMAT_VERSION = 4;

  /** Later versions only add record types and optional fields, so one reader serves all. */
  private static final int MIN_FORMAT_VERSION = 1;

  public static ReplicaIdentity of(Topology topology, Inventory inventory, int nodeIndex) {
    return new ReplicaIdentity(
        topology.getShard(nodeIndex),
        topology.getReplica(nodeIndex),
        topology.storeShards(),
        topology.replicas(),
        inventory);
  }

  /**
   * Returns the identity in {@code fileStart}, the first bytes of a replica's file, unless they are
   * no valid header.
   *
   * @throws DataDirectoryException if the file has an unknown format version
   */
  public static Optional<ReplicaIdentity> parseFileStart(String fileName, byte[] fileStart) {
    try {
      return RecordFile.findFirstPayload(fileStart).map(payload -> readHeader(fileName, payload));
    } catch (IllegalArgumentException | IndexOutOfBoundsException invalidPayload) {
      return Optional.empty();
    }
  }

  public int getMajority() {
    return replicaCount / 2 + 1;
  }

  @Override
  public String toString() {
    return "store-%d-%d (store_shards %d, replicas %d, trains %d, days %d, seats %d)"
        .formatted(
            shard,
            replica,
            shardCount,
            replicaCount,
            inventory.trains(),
            inventory.days(),
            inventory.seats());
  }

  void writeHeader(ByteBuf output) {
    output.writeInt(FORMAT_VERSION).writeInt(shard).writeInt(replica);
    output.writeInt(shardCount).writeInt(replicaCount);
    output.writeInt(inventory.trains()).writeInt(inventory.days()).writeInt(inventory.seats());
  }

  void verifyHeader(String fileName, ByteBuf input) {
    ReplicaIdentity found = readHeader(fileName, input);
    if (!found.equals(this)) {
      throw new DataDirectoryException(fileName + " belongs to " + found + ", expected " + this);
    }
  }

  private static ReplicaIdentity readHeader(String fileName, ByteBuf input) {
    int formatVersion = input.readInt();
    if (formatVersion < MIN_FORMAT_VERSION || formatVersion > FORMAT_VERSION) {
      throw new DataDirectoryException(
          "%s has format version %d, expected %d to %d"
              .formatted(fileName, formatVersion, MIN_FORMAT_VERSION, FORMAT_VERSION));
    }
    return new ReplicaIdentity(
        input.readInt(),
        input.readInt(),
        input.readInt(),
        input.readInt(),
        new Inventory(input.readInt(), input.readInt(), input.readInt()));
  }
}
