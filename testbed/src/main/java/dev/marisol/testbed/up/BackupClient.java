package dev.marisol.testbed.up;

import dev.marisol.node.process.NodeAddress;
import dev.marisol.runtime.fault.NetworkFaults;
import dev.marisol.runtime.file.FileStorage;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.NettyTransport;
import dev.marisol.runtime.netty.PollSchedule;
import dev.marisol.runtime.rpc.RpcClient;
import dev.marisol.services.protocol.ProtocolCodec;
import dev.marisol.services.store.LedgerDownload;
import dev.marisol.services.store.disk.LedgerBackup;
import dev.marisol.services.store.ledger.HighWaterMark;
import dev.marisol.services.store.ledger.LedgerDigest;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;

/**
 * Copies the bookings of a chain that is up. It connects to the replicas of every host itself, so
 * no booking passes through a runner.
 */
public final class BackupClient implements AutoCloseable {
  /** How long a shard may go without a leader, or without a replica that has the next booking. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

  private static final long RETRY_INTERVAL_MILLIS = 100;

  private final ControlClient console;
  private final NettyEventLoop loop = NettyEventLoop.start("backup", PollSchedule.IMMEDIATE);

  /** Confined to {@link #loop}. */
  private final Map<NodeAddress, RpcClient> clientsByAddress = new HashMap<>();

  /** Creates a client of the chain that is up in {@code directory}. */
  public BackupClient(Path directory) {
    console = new ControlClient(directory);
  }

  /**
   * Writes a backup to {@code destination}, and returns its number of bookings. It holds every
   * booking that was acknowledged before this call.
   */
  public long writeBackup(Path destination) throws IOException, InterruptedException {
    StoreDescription store = console.describeStore();
    BackupDirectory backup = new BackupDirectory(destination);
    List<HighWaterMark> marks = new ArrayList<>();
    try (FileStorage storage = backup.createBackup()) {
      for (int shard = 0; shard < store.layout().storeShards(); shard++) {
        try {
          LedgerBackup file = new LedgerBackup(storage, store.layout().createIdentity(shard));
          LedgerDigest digest = copyShard(store, shard, new LedgerDownload(file));
          long shardId = LedgerBackup.createShardId(new SecureRandom().nextLong());
          marks.add(new HighWaterMark(shardId, digest.bookingCount(), digest.hash()));
        } catch (IOException | BadRequestException failure) {
          throw new IOException(
              "the backup in %s is incomplete: cannot copy store-%d: %s"
                  .formatted(destination, shard, failure.getMessage()),
              failure);
        }
      }
      backup.finishBackup(storage, store, marks);
    }
    return marks.stream().mapToLong(HighWaterMark::bookingCount).sum();
  }

  @Override
  public void close() {
    loop.close();
  }

  private LedgerDigest copyShard(StoreDescription initialStore, int shard, LedgerDownload download)
      throws IOException, InterruptedException {
    StoreDescription store = initialStore;
    LedgerDigest digest = LedgerDigest.EMPTY;
    long progressNanos = System.nanoTime();
    while (!tryFinish(store, shard, download)) {
      if (!download.getDigest().equals(digest)) {
        digest = download.getDigest();
        progressNanos = System.nanoTime();
      } else if (System.nanoTime() - progressNanos > PROGRESS_TIMEOUT.toNanos()) {
        throw new IOException(
            "for %d s it had no leader, or no replica with its bookings; see marisol status"
                .formatted(PROGRESS_TIMEOUT.toSeconds()));
      }
      Thread.sleep(RETRY_INTERVAL_MILLIS);
      // A replica may have moved, or the chain may have stopped.
      store = console.describeStore();
      if (!store.token().equals(initialStore.token())) {
        throw new IOException("the chain was started again during the backup");
      }
    }
    return download.getDigest();
  }

  private boolean tryFinish(StoreDescription store, int shard, LedgerDownload download)
      throws IOException, InterruptedException {
    try {
      return loop.callAndWait(() -> download.tryFinish(listClients(store, shard))).get();
    } catch (ExecutionException failure) {
      throw new IOException(String.valueOf(failure.getCause()), failure);
    }
  }

  private List<RpcClient> listClients(StoreDescription store, int shard) {
    return store.replicasByShard().get(shard).stream()
        .map(
            node ->
                clientsByAddress.computeIfAbsent(
                    store.addresses().get(node), address -> createClient(store, node, address)))
        .toList();
  }

  private RpcClient createClient(StoreDescription store, int node, NodeAddress address) {
    var resolver = NodeAddress.createResolver(store.addresses(), store.token());
    var settings =
        new NettyTransport.Settings(
            NetworkFaults.EXTERNAL_CLIENT,
            store.addresses().size(),
            // This transport never listens.
            new InetSocketAddress(0),
            unusedNode -> resolver.apply(address.host(), address.rpcPort()),
            store.token());
    NettyTransport transport =
        new NettyTransport(loop, new ProtocolCodec(), new NetworkFaults(loop), settings);
    return new RpcClient(
        loop, transport, new SplittableRandom(), node, new RpcClient.Listener() {});
  }
}
