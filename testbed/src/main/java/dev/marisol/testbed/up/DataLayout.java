package dev.marisol.testbed.up;

import dev.marisol.services.settings.Inventory;
import dev.marisol.services.store.disk.ReplicaIdentity;
import dev.marisol.testbed.run.LockedDirectory;
import dev.marisol.testbed.scenario.Scenario;
import java.util.Optional;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.Validate;
import org.apache.commons.lang3.math.NumberUtils;

/** The scenario values that give the stored bookings their meaning. */
public record DataLayout(
    int formatVersion, int storeShards, int replicas, int trains, int days, int seats) {
  static final String FILE_NAME = LockedDirectory.LAYOUT_FILE;
  static final int FORMAT_VERSION = 1;

  public DataLayout {
    Validate.isTrue(
        formatVersion == FORMAT_VERSION,
        "format_version must be %d, got %d",
        FORMAT_VERSION,
        formatVersion);
  }

  public static DataLayout fromScenario(Scenario scenario) {
    return create(
        scenario.topology().storeShards(), scenario.topology().replicas(), scenario.inventory());
  }

  static DataLayout fromIdentity(ReplicaIdentity identity) {
    return create(identity.shardCount(), identity.replicaCount(), identity.inventory());
  }

  private static DataLayout create(int storeShards, int replicas, Inventory inventory) {
    return new DataLayout(
        FORMAT_VERSION,
        storeShards,
        replicas,
        inventory.trains(),
        inventory.days(),
        inventory.seats());
  }

  /** Returns the identity of the first replica of {@code shard}. */
  ReplicaIdentity createIdentity(int shard) {
    return createIdentity(shard, 0);
  }

  /** Returns the identity of {@code replicaName}, such as {@code store-2-0}, if it is in range. */
  Optional<ReplicaIdentity> findIdentity(String replicaName) {
    String[] parts = StringUtils.split(replicaName, '-');
    int shard = NumberUtils.toInt(parts[1], storeShards);
    int replica = NumberUtils.toInt(parts[2], replicas);
    return shard < storeShards && replica < replicas
        ? Optional.of(createIdentity(shard, replica))
        : Optional.empty();
  }

  private ReplicaIdentity createIdentity(int shard, int replica) {
    return new ReplicaIdentity(
        shard, replica, storeShards, replicas, new Inventory(trains, days, seats));
  }

  String describeLayout() {
    return "store_shards %d, replicas %d, trains %d, days %d, seats %d"
        .formatted(storeShards, replicas, trains, days, seats);
  }
}
