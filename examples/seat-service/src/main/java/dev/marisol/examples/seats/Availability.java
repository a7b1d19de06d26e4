package dev.marisol.examples.seats;

import java.time.Duration;

/**
 * The free seats of a train, and the database's time, in epoch milliseconds, before it read them.
 */
record Availability(int freeSeats, long readAtMillis) {
  static final Duration TTL = Duration.ofSeconds(5);

  /** The promised bound of 15 s, less the 1 s that a request may take after the cache checks it. */
  static final Duration MAX_STALENESS = Duration.ofSeconds(14);

  static Availability parseText(String text) {
    String[] fields = text.split(",", 2);
    return new Availability(Integer.parseInt(fields[0]), Long.parseLong(fields[1]));
  }

  String formatText() {
    return freeSeats + "," + readAtMillis;
  }
}
