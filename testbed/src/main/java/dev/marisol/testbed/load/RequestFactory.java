package dev.marisol.testbed.load;

import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.ClientRequest;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.testbed.scenario.Journey;
import dev.marisol.testbed.scenario.Population;
import org.jspecify.annotations.Nullable;

/**
 * Turns arrivals into requests to the chain. None depends on an earlier reply, so this is also the
 * session of every journey.
 *
 * @param keyOffset added to each key: 0, or the key count for shadow trains
 * @param bookingIdPrefix keeps the booking ids of different streams apart
 */
record RequestFactory(int keyOffset, String bookingIdPrefix)
    implements JourneyScript, JourneyScript.Session {
  static final RequestFactory MEASURED = new RequestFactory(0, "r");

  /** Keeps a gateway from counting the requests of a warm-up against the clients of the run. */
  private static final long WARM_UP_CLIENT_OFFSET = 1L << 50;

  @Override
  public RiderRequest createRequest(Arrival arrival) {
    int key = arrival.key() + keyOffset;
    return arrival.booking()
        ? new RiderRequest.BookSeat(
            key, getBookingId(arrival.requestId()), arrival.rider(), arrival.seat())
        : new RiderRequest.ReadAvailability(key);
  }

  @Override
  public Message createRequest(Journey.@Nullable Step step, Arrival request) {
    return createRequest(request);
  }

  @Override
  public Session openSession(Population population, long clientId) {
    return this;
  }

  @Override
  public Message addIdentity(Message request, long clientId, @Nullable String ticket) {
    return new ClientRequest(
        (RiderRequest) request,
        keyOffset == 0 ? clientId : clientId + WARM_UP_CLIENT_OFFSET,
        ticket);
  }

  @Override
  public Continuation onAnswer(Message reply) {
    return reply instanceof BookingResult result && result.status() == BookingResult.Status.SOLD_OUT
        ? Continuation.STOP
        : Continuation.ADVANCE;
  }

  @Override
  public boolean canSkipSteps() {
    return true;
  }

  String getBookingId(long requestId) {
    return bookingIdPrefix + requestId;
  }
}
