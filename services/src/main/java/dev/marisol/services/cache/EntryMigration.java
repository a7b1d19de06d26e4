package dev.marisol.services.cache;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.runtime.rpc.RpcClient;
import dev.marisol.services.availability.AvailabilityTable;
import dev.marisol.services.availability.ClockReading;
import dev.marisol.services.membership.ChainMembership;
import dev.marisol.services.membership.RangeTable;
import dev.marisol.services.membership.TierMembers;
import dev.marisol.services.protocol.CacheMessage.FillToken;
import dev.marisol.services.protocol.CacheMessage.ReadFillToken;
import dev.marisol.services.protocol.SeatSnapshot;
import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Map;
import java.util.TreeMap;

/**
 * Copies a cache node's entries to the nodes that own them in the next version of the membership,
 * and drops the entries that it no longer owns. A copy keeps the entry's age and expiry, so it
 * costs the store no query and is never served past the staleness bound. A copy that fails costs
 * one miss, and is not repeated. See journal/scaling-without-loss.md.
 */
final class EntryMigration {
  /** Each batch waits for a reply to the previous one, so a slow receiver slows the copy down. */
  private static final int BATCH_SIZE = 256;

  private static final long BATCH_INTERVAL_NANOS = MILLISECONDS.toNanos(2);
  private static final long TOKEN_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

  /** Booking nodes may adopt a version later than this node, and read the old owner until then. */
  private static final long DROP_DELAY_NANOS = MILLISECONDS.toNanos(200);

  private final Topology topology;
  private final int cacheIndex;
  private final Environment environment;
  private final AvailabilityTable table;
  private TierMembers members;

  EntryMigration(
      Topology topology, int nodeIndex, Environment environment, AvailabilityTable table) {
    this.topology = topology;
    this.cacheIndex = topology.getTierIndex(nodeIndex);
    this.environment = environment;
    this.table = table;
    members = ChainMembership.createInitial(topology).cacheNodes();
  }

  void setMembers(TierMembers newMembers) {
    if (newMembers.equals(members)) {
      return;
    }
    members = newMembers;
    environment.loop().schedule(DROP_DELAY_NANOS, this::dropMovedEntries);
    RangeTable owners = new RangeTable(members.ranges());
    RangeTable nextOwners = new RangeTable(members.nextRanges());
    Map<Integer, IntArrayList> keysByReceiver = new TreeMap<>();
    table
        .streamKeys()
        .forEach(
            key -> {
              long hash = Placement.getHash(key, topology);
              int receiver = nextOwners.getOwner(hash);
              if (receiver != cacheIndex && owners.getOwner(hash) == cacheIndex) {
                keysByReceiver.computeIfAbsent(receiver, unused -> new IntArrayList()).add(key);
              }
            });
    keysByReceiver.forEach(
        (receiver, keys) ->
            requestToken(
                new RpcClient(environment, topology.getNodeIndex(Tier.CACHE, receiver)), keys));
  }

  /** The last round trip shows that the receiver has read every batch, so the client can close. */
  private void requestToken(RpcClient receiver, IntArrayList keys) {
    receiver.call(
        new ReadFillToken(),
        RequestContext.DEFAULT,
        TOKEN_TIMEOUT_NANOS,
        ReplyHandler.of(
            reply -> {
              if (reply instanceof FillToken token && !keys.isEmpty()) {
                sendBatch(receiver, keys, new ClockReading(token, environment.loop().nanoTime()));
              } else {
                receiver.close();
              }
            },
            failure -> receiver.close()));
  }

  private void sendBatch(RpcClient receiver, IntArrayList keys, ClockReading reading) {
    for (int count = 0; count < BATCH_SIZE && !keys.isEmpty(); count++) {
      int key = keys.popInt();
      SeatSnapshot value = table.peekValue(key);
      if (value != null) {
        receiver.send(reading.createFill(key, value));
      }
    }
    environment.loop().schedule(BATCH_INTERVAL_NANOS, () -> requestToken(receiver, keys));
  }

  private void dropMovedEntries() {
    RangeTable owners = new RangeTable(members.ranges());
    RangeTable nextOwners = new RangeTable(members.nextRanges());
    table.removeKeys(
        key -> {
          long hash = Placement.getHash(key, topology);
          return owners.getOwner(hash) != cacheIndex && nextOwners.getOwner(hash) != cacheIndex;
        });
  }
}
