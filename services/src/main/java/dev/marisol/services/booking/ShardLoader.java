package dev.marisol.services.booking;

import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.cache.CacheLoader;
import dev.marisol.controls.cache.UnsentLoadException;
import dev.marisol.controls.routing.Health;
import dev.marisol.services.availability.RefusalException;
import dev.marisol.services.call.Destination;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.SeatSnapshot;
import dev.marisol.services.settings.Topology;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** Loads a key with one query to its shard. */
record ShardLoader(Topology topology, Downstream downstream)
    implements CacheLoader<Integer, SeatSnapshot> {
  @Override
  public CompletionStage<SeatSnapshot> load(Integer key, RequestContext context) {
    CompletableFuture<SeatSnapshot> load = new CompletableFuture<>();
    boolean isBackground = context.priority().equals(Priority.BACKGROUND);
    Destination shard = isBackground ? downstream.getShardOnce(key) : downstream.getShard(key);
    if (isBackground && shard.getHealth() != Health.HEALTHY) {
      load.completeExceptionally(new UnsentLoadException());
    } else {
      shard.call(
          new ReadAvailability(key),
          context,
          reply -> {
            if (isBackground && reply == Refusal.NOT_FORWARDED) {
              load.completeExceptionally(new UnsentLoadException());
            } else {
              RefusalException.completeLoad(load, reply);
            }
          });
    }
    return load;
  }
}
