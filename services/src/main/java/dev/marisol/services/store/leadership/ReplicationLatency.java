package dev.marisol.services.store.leadership;

import dev.marisol.runtime.EventLoop;
import dev.marisol.services.protocol.StoreMessage.Measurement;
import dev.marisol.services.protocol.StoreMessage.ReadSyncTime;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Measures what a commit would take if this replica led: its own sync, or a round trip and a sync
 * of the fastest majority if that is longer. It asks the query loops, so that the syncs in progress
 * under a leader's load do not count.
 */
public record ReplicationLatency(
    ReplicaClients replicas, int majority, EventLoop loop, LongSupplier syncNanos) {
  /** Without a majority it passes {@code onMeasured} nothing. */
  public void measureLatency(LongConsumer onMeasured) {
    long startNanos = loop.nanoTime();
    AtomicInteger missingCount = new AtomicInteger(majority - 1);
    Runnable acknowledge =
        () -> {
          if (missingCount.decrementAndGet() == 0) {
            onMeasured.accept(Math.max(loop.nanoTime() - startNanos, syncNanos.getAsLong()));
          }
        };
    for (int other : replicas.getReplicas()) {
      replicas.call(
          other,
          new ReadSyncTime(),
          reply -> {
            if (reply instanceof Measurement sync) {
              loop.schedule(sync.durationNanos(), acknowledge);
            }
          });
    }
  }
}
