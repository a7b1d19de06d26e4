package dev.marisol.examples.frontend;

import org.jspecify.annotations.Nullable;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;
import org.springframework.web.client.RestClientResponseException;

/** The seat service's API, answered by its replicas. */
@RestController
final class FrontEndController {
  private final RestClient seats;

  FrontEndController(RestClient seats) {
    this.seats = seats;
  }

  @GetMapping(path = "/trains/{train}", produces = "application/json")
  @Nullable String getAvailability(@PathVariable("train") int train) {
    return seats.get().uri("/trains/{train}", train).retrieve().body(String.class);
  }

  @PutMapping("/bookings/{id}")
  void putBooking(@PathVariable("id") long id, @RequestParam("train") int train) {
    seats.put().uri("/bookings/{id}?train={train}", id, train).retrieve().toBodilessEntity();
  }

  /** A replica's shed must not become a 500, which riders would retry. */
  @ExceptionHandler
  ResponseEntity<Void> forwardStatus(RestClientResponseException failure) {
    return ResponseEntity.status(failure.getStatusCode()).build();
  }
}
