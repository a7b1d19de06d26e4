package dev.marisol.controls.fairness;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Carries a {@link WaitingRoom}'s tickets over HTTP. An API client repeats the header {@code
 * Queue-Ticket}. A browser keeps a cookie, and gets a page that reloads itself.
 */
public final class TicketHeaders {
  /** The request and response header that holds a ticket. */
  public static final String TICKET_HEADER = "Queue-Ticket";

  /** The response header with the estimated wait, in milliseconds. Only a wait has it. */
  public static final String WAIT_HEADER = "Queue-Wait-Ms";

  private static final String COOKIE_NAME = "queue_ticket";

  private TicketHeaders() {}

  /**
   * Returns the ticket in a request's header, or else in its cookie, or else null.
   *
   * @param getter returns the values of all the fields with a header's name
   */
  public static @Nullable String readTicket(Function<String, List<String>> getter) {
    List<String> tickets = getter.apply(TICKET_HEADER);
    if (tickets.isEmpty()) {
      tickets = ClientIdentity.findCookies(getter, COOKIE_NAME);
    }
    return tickets.isEmpty() ? null : tickets.get(0);
  }

  /** Passes the name and value of each response header for {@code ticket} to {@code adder}. */
  public static void writeTicket(String ticket, BiConsumer<String, String> adder) {
    adder.accept(TICKET_HEADER, ticket);
    // Has an effect only if the service's own CORS policy allows the origin.
    adder.accept("Access-Control-Expose-Headers", TICKET_HEADER + ", " + WAIT_HEADER);
    adder.accept("Set-Cookie", COOKIE_NAME + "=" + ticket + "; Path=/; HttpOnly; SameSite=Lax");
  }

  /**
   * Passes the headers of the response for {@code wait} to {@code adder}, and returns its body.
   *
   * @param method that of the request. Only a GET can be repeated by a reload
   * @param getter returns the value of a request header, or null if it is absent
   */
  public static byte[] writeWait(
      WaitingRoom.Wait wait,
      String method,
      Function<String, @Nullable String> getter,
      BiConsumer<String, String> adder) {
    String retrySeconds = Long.toString(wait.retryAfter().toSeconds());
    long waitMillis = wait.estimatedWait().toMillis();
    writeTicket(wait.ticket(), adder);
    adder.accept(WAIT_HEADER, Long.toString(waitMillis));
    adder.accept("Retry-After", retrySeconds);
    adder.accept("Cache-Control", "no-store");
    String accepted = getter.apply("Accept");
    if (accepted == null || !accepted.contains("text/html")) {
      adder.accept("Content-Type", "application/problem+json");
      return ("{\"status\":429,\"code\":\"queued\",\"ticket\":\""
              + wait.ticket()
              + "\",\"estimated_wait_ms\":"
              + waitMillis
              + ",\"retry_after_ms\":"
              + wait.retryAfter().toMillis()
              + "}")
          .getBytes(US_ASCII);
    }
    boolean isReloaded = method.equals("GET");
    if (isReloaded) {
      adder.accept("Refresh", retrySeconds);
    }
    adder.accept("Content-Type", "text/html");
    return ("<!doctype html><html lang=en><title>Waiting room</title><p>You are in the queue."
            + " The estimated wait is "
            + Math.max(1, wait.estimatedWait().toSeconds())
            + " s. "
            + (isReloaded
                ? "This page reloads itself."
                : "Your form was not processed. Reload this page to send it again."))
        .getBytes(US_ASCII);
  }
}
