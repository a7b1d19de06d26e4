package dev.marisol.examples.seats;

import io.lettuce.core.RedisException;
import io.lettuce.core.api.StatefulRedisConnection;

/** The usual look-aside cache. It reads the database when Redis misses or fails. */
record PlainCache(StatefulRedisConnection<String, String> redis, SeatRepository seats)
    implements AvailabilityReader {
  @Override
  public Availability readAvailability(int train) {
    String text;
    try {
      text = redis.sync().get("train:" + train);
    } catch (RedisException e) {
      return seats.readAvailability(train);
    }
    if (text != null) {
      return Availability.parseText(text);
    }
    Availability availability = seats.readAvailability(train);
    var unused =
        redis
            .async()
            .psetex("train:" + train, Availability.TTL.toMillis(), availability.formatText());
    return availability;
  }
}
