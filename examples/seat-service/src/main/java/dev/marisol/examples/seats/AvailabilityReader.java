package dev.marisol.examples.seats;

/** A source of availability: the database, or a cache in front of it. */
@FunctionalInterface
interface AvailabilityReader {
  Availability readAvailability(int train);
}
