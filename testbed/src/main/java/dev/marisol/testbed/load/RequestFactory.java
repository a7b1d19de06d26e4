package dev.marisol.testbed.load;

import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.ClientRequest;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.settings.Cells;
import dev.marisol.testbed.scenario.Journey;
import dev.marisol.testbed.scenario.Population;
import dev.marisol.testbed.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/**
 * Turns arrivals into requests to the chain. None depends on an earlier reply, so this is also the
 * session of every journey.
 *
 * @param keyOffset the first key that is requested: 0, or {@code keyCount} for shadow trains
 * @param bookingIdPrefix keeps the booking ids of different streams apart
 */
record RequestFactory(int keyOffset, int keyCount, Cells cells, String bookingIdPrefix)
    implements JourneyScript, JourneyScript.Session {
  static RequestFactory createMeasured(Scenario scenario) {
    return new RequestFactory(
        0, scenario.inventory().countKeys(), new Cells(scenario.topology()), "r");
  }

  /** Creates the requests of one period of a live chain's load; {@code seed} must be unique. */
  static RequestFactory createLive(Scenario scenario, long seed) {
    return new RequestFactory(
        0,
        scenario.inventory().countKeys(),
        new Cells(scenario.topology()),
        "load-" + Long.toHexString(seed) + "-");
  }

  static RequestFactory createWarmUp(Scenario scenario, int warmUpNumber) {
    int keyCount = scenario.inventory().countKeys();
    return new RequestFactory(
        keyCount, keyCount, new Cells(scenario.topology()), "w" + warmUpNumber + "-");
  }

  /** Keeps a gateway from counting the requests of a warm-up against the clients of the run. */
  private static final long WARM_UP_CLIENT_OFFSET = 1L << 50;

  @Override
  public RiderRequest createRequest(Arrival arrival) {
    int key = mapKey(arrival.key());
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

  /**
   * Returns the first key from {@code keyOffset + key} on, cyclically, in the cell of {@code key}.
   * Riders are routed by {@code key}, so a shadow key of another cell would connect every gateway
   * to every booking node.
   */
  private int mapKey(int key) {
    int cell = cells.getCellOfKey(key);
    int index = key;
    for (int step = 0; step < keyCount && cells.getCellOfKey(keyOffset + index) != cell; step++) {
      index = (index + 1) % keyCount;
    }
    return keyOffset + index;
  }
}
