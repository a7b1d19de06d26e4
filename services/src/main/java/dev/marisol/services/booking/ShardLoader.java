package dev.marisol.services.booking;

import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.cache.CacheCallback;
import dev.marisol.controls.cache.CallbackCacheLoader;
import dev.marisol.controls.cache.UnsentLoadException;
import dev.marisol.controls.client.Call;
import dev.marisol.controls.routing.Health;
import dev.marisol.services.availability.RefusalException;
import dev.marisol.services.call.Destination;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.SeatSnapshot;

/** Loads a key with one query to its shard. */
record ShardLoader(Downstream downstream) implements CallbackCacheLoader<Integer, SeatSnapshot> {
  @Override
  public void startLoad(Integer key, RequestContext context, CacheCallback<SeatSnapshot> callback) {
    boolean isBackground = context.priority().equals(Priority.BACKGROUND);
    Destination shard = isBackground ? downstream.getShardOnce(key) : downstream.getShard(key);
    if (isBackground && shard.getHealth() != Health.HEALTHY) {
      callback.onFailure(new UnsentLoadException());
      return;
    }
    shard.sendCall(
        new Call<>(new ReadAvailability(key), context),
        reply -> {
          if (reply instanceof SeatSnapshot value) {
            callback.onValue(value);
          } else if (isBackground && reply == Refusal.NOT_FORWARDED) {
            callback.onFailure(new UnsentLoadException());
          } else {
            callback.onFailure(
                RefusalException.of(
                    reply instanceof Refusal refusal ? refusal : Refusal.UNAVAILABLE));
          }
        });
  }
}
