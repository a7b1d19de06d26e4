package dev.marisol.examples.seats;

import org.springframework.jdbc.core.simple.JdbcClient;

/** The queries. Each sleeps for 20 ms, which gives the same capacity on every machine. */
class SeatRepository implements AvailabilityReader {
  private static final String READ_QUERY =
      """
      SELECT free_seats, floor(extract(epoch FROM statement_timestamp()) * 1000)
      FROM trains, pg_sleep(0.02) WHERE id = ?""";

  private static final String BOOKING_QUERY =
      """
      WITH added AS (
        INSERT INTO bookings SELECT ?, ? FROM pg_sleep(0.02) ON CONFLICT DO NOTHING RETURNING train)
      UPDATE trains SET free_seats = free_seats - 1 WHERE id IN (SELECT train FROM added)""";

  private final JdbcClient jdbc;

  SeatRepository(JdbcClient jdbc) {
    this.jdbc = jdbc;
  }

  @Override
  public Availability readAvailability(int train) {
    return jdbc.sql(READ_QUERY)
        .param(train)
        .query((row, index) -> new Availability(row.getInt(1), row.getLong(2)))
        .single();
  }

  /** Has no effect if {@code bookingId} exists. */
  void bookSeat(long bookingId, int train) {
    jdbc.sql(BOOKING_QUERY).params(bookingId, train).update();
  }
}
