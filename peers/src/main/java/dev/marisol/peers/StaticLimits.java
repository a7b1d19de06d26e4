package dev.marisol.peers;

import dev.marisol.controls.Priority;
import dev.marisol.services.tier.AdmissionPolicy;
import java.util.function.IntFunction;

/** A fixed concurrency limit for reads and another for bookings. */
record StaticLimits(QueueLimit readLimit, QueueLimit bookingLimit, double refreshQueueMillis) {
  static StaticLimits parse(PresetParameters parameters, double defaultQueueMillis) {
    return new StaticLimits(
        QueueLimit.parse(parameters, "read_queue_ms", defaultQueueMillis),
        QueueLimit.parse(parameters, "booking_queue_ms", 120),
        parameters.getMillis("refresh_queue_ms", 5, 0));
  }

  /** Returns a policy that passes each class of request to a limiter of its own. */
  AdmissionPolicy createPolicy(Capacity capacity, IntFunction<AdmissionPolicy> limiterFactory) {
    AdmissionPolicy reads = limiterFactory.apply(readLimit.toConcurrency(capacity));
    AdmissionPolicy bookings = limiterFactory.apply(bookingLimit.toConcurrency(capacity));
    AdmissionPolicy refreshes = limiterFactory.apply(capacity.toConcurrency(refreshQueueMillis));
    return (request, context) -> {
      if (RequestClass.of(request) == RequestClass.BOOKING) {
        return bookings.tryAdmit(request, context);
      }
      return (context.priority().equals(Priority.BACKGROUND) ? refreshes : reads)
          .tryAdmit(request, context);
    };
  }
}
