package dev.marisol.examples.seats;

import java.time.Duration;

/**
 * The free seats of a train, and the database's time, in epoch milliseconds, before it read them.
 */
record Availability(int freeSeats, long readAtMillis) {
  static final Duration TTL = Duration.ofSeconds(5);

  /** The age that the service promises never to exceed. */
  static final Duration MAX_STALENESS = Duration.ofSeconds(15);

  static Availability parseText(String text) {
    String[] fields = text.split(",", 2);
    return new Availability(Integer.parseInt(fields[0]), Long.parseLong(fields[1]));
  }

  String formatText() {
    return freeSeats + "," + readAtMillis;
  }
}
