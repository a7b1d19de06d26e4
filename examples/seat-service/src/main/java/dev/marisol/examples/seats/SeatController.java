package dev.marisol.examples.seats;

import java.util.concurrent.atomic.AtomicLong;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/** The HTTP API, which is the same in every profile. */
@RestController
final class SeatController {
  private final AvailabilityReader cachedReader;
  private final SeatRepository seats;
  private final AtomicLong maxAgeMillis = new AtomicLong();

  SeatController(@Qualifier("cachedReader") AvailabilityReader cachedReader, SeatRepository seats) {
    this.cachedReader = cachedReader;
    this.seats = seats;
  }

  @GetMapping("/trains/{train}")
  Availability getAvailability(@PathVariable("train") int train) {
    Availability availability = cachedReader.readAvailability(train);
    maxAgeMillis.accumulateAndGet(
        System.currentTimeMillis() - availability.readAtMillis(), Math::max);
    return availability;
  }

  @PutMapping("/bookings/{id}")
  void putBooking(@PathVariable("id") long id, @RequestParam("train") int train) {
    seats.bookSeat(id, train);
  }

  /**
   * Returns the age of the oldest answer so far, by the database's timestamp and not the cache's.
   */
  @GetMapping("/max-age-millis")
  long getMaxAgeMillis() {
    return maxAgeMillis.get();
  }
}
