package dev.marisol.node.http;

import static dev.marisol.node.http.ProblemException.createMalformed;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.marisol.controls.ContextHeaders;
import dev.marisol.controls.Deadline;
import dev.marisol.controls.NanoClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.fairness.ClientIds;
import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.ClientRequest;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.RiderRequest.ReadBooking;
import dev.marisol.services.protocol.StatusMessage.Ping;
import dev.marisol.services.protocol.StatusMessage.ReadCapacity;
import dev.marisol.services.settings.Inventory;
import io.netty.util.AsciiString;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts between the rider API's HTTP requests and protocol messages. */
final class RequestCodec {
  static final AsciiString TIMEOUT_HEADER = AsciiString.cached("request-timeout-ms");
  static final AsciiString SENT_HEADER = AsciiString.cached("request-sent-ms");
  static final AsciiString RETRY_HEADER = AsciiString.cached("retry-attempt");
  static final AsciiString CLIENT_HEADER = AsciiString.cached("client-id");
  static final AsciiString TICKET_HEADER = AsciiString.cached("queue-ticket");

  static final String RETRY_VALUE = "1";
  static final String HEALTH_PATH = "/healthz";

  private static final String CAPACITY_PATH = "/v1/capacity";
  private static final String TRAINS_PREFIX = "/v1/trains/";
  private static final String DAYS_PREFIX = "/days/";
  private static final String BOOKINGS_PREFIX = "/bookings/";
  static final String AVAILABILITY_SUFFIX = "/availability";
  private static final Pattern BOOKING_ID = Pattern.compile("[A-Za-z0-9_-]{1,64}");
  private static final Set<String> BOOKING_MEMBERS = Set.of("rider", "seat");
  private static final Duration MAX_TIMEOUT = Duration.ofDays(1);
  private static final long MAX_TIMEOUT_MILLIS = MAX_TIMEOUT.toMillis();
  private static final ContextHeaders CONTEXT_HEADERS = new ContextHeaders(MAX_TIMEOUT);
  private static final byte[] TRAINS_BYTES = TRAINS_PREFIX.getBytes(US_ASCII);
  private static final byte[] DAYS_BYTES = DAYS_PREFIX.getBytes(US_ASCII);
  private static final byte[] AVAILABILITY_BYTES = AVAILABILITY_SUFFIX.getBytes(US_ASCII);

  /** Makes a send time non-negative whatever the origin of the clock. */
  private static final long SENT_MILLIS_MASK = (1L << 42) - 1;

  private final Inventory inventory;
  private final ShadowTrains shadowTrains;
  private final StringBuilder keyPath = new StringBuilder(TRAINS_PREFIX);

  RequestCodec(Inventory inventory, ShadowTrains shadowTrains) {
    this.inventory = inventory;
    this.shadowTrains = shadowTrains;
  }

  Request encode(Message sent, long sentAtNanos, long timeoutNanos, boolean isRetry) {
    Message message = ClientRequest.removeClient(sent);
    ClientRequest client = sent instanceof ClientRequest identified ? identified : null;
    byte[] body = encodeBody(message);
    return new Request(
        body.length > 0 ? "PUT" : "GET",
        formatPath(message).toString(),
        Long.toString(ResponseCodec.roundUpToMillis(timeoutNanos)),
        Long.toString(toSentMillis(sentAtNanos)),
        isRetry ? RETRY_VALUE : null,
        client == null ? null : Long.toString(toClientNumber(client.clientId())),
        client == null ? null : client.ticket(),
        body);
  }

  /** Returns the value of {@code Client-Id}, which is not negative. */
  static long toClientNumber(long clientId) {
    return clientId & Long.MAX_VALUE;
  }

  /** Adds the client to a rider's request, unless {@code clientId} is anonymous. */
  static Message addClient(Message message, long clientId, @Nullable CharSequence ticket) {
    return clientId != ClientIds.ANONYMOUS && message instanceof RiderRequest request
        ? new ClientRequest(request, clientId, ticket == null ? null : ticket.toString())
        : message;
  }

  /** Returns the value of {@code Request-Sent-Ms}. */
  static long toSentMillis(long sentAtNanos) {
    return NANOSECONDS.toMillis(sentAtNanos) & SENT_MILLIS_MASK;
  }

  /**
   * While {@code isWarmingUp}, only shadow trains are served. Other requests are refused before
   * they are validated, since a gateway that has not joined its chain may have the wrong inventory.
   */
  Message decode(Request request, boolean isWarmingUp) throws ProblemException {
    String path = request.getPath();
    if (path.equals(CAPACITY_PATH)) {
      requireRead(request, "GET, HEAD");
      return new ReadCapacity();
    }
    int trainEnd = path.indexOf('/', TRAINS_PREFIX.length());
    int dayStart = trainEnd + DAYS_PREFIX.length();
    int dayEnd = path.indexOf('/', dayStart);
    int idStart = dayEnd + BOOKINGS_PREFIX.length();
    boolean isAvailability =
        path.endsWith(AVAILABILITY_SUFFIX)
            && path.length() == dayEnd + AVAILABILITY_SUFFIX.length();
    if (!path.startsWith(TRAINS_PREFIX)
        || !path.startsWith(DAYS_PREFIX, trainEnd)
        || !(isAvailability
            || (path.startsWith(BOOKINGS_PREFIX, dayEnd) && path.indexOf('/', idStart) < 0))) {
      throw new ProblemException(Problem.NOT_FOUND, "no resource has the path " + path);
    }
    String train = path.substring(TRAINS_PREFIX.length(), trainEnd);
    int key =
        inventory.getKey(
            isWarmingUp ? parseShadowTrain(train) : parseIndex("train", train, inventory.trains()),
            parseIndex("day", path.substring(dayStart, dayEnd), inventory.days()));
    if (isAvailability) {
      requireRead(request, "GET, HEAD");
      return new ReadAvailability(key);
    }
    String bookingId = path.substring(idStart);
    if (!BOOKING_ID.matcher(bookingId).matches()) {
      throw createMalformed("booking_id must match " + BOOKING_ID + ", got " + bookingId);
    }
    if (request.method().equals("PUT")) {
      return decodeBooking(key, bookingId, request.body());
    }
    requireRead(request, "GET, HEAD, PUT");
    return new ReadBooking(key, bookingId);
  }

  /**
   * Returns the key that {@link #decode} gives the availability at {@code path}, from {@code start}
   * to {@code end}. Returns {@link PlainRead#INVALID} for any other path, or one with a query.
   */
  int findReadKey(byte[] path, int start, int end, boolean isWarmingUp) {
    int trainStart = start + TRAINS_BYTES.length;
    int dayEnd = end - AVAILABILITY_BYTES.length;
    int trainEnd = trainStart;
    while (trainEnd < dayEnd && path[trainEnd] != '/') {
      trainEnd++;
    }
    int dayStart = trainEnd + DAYS_BYTES.length;
    if (dayStart >= dayEnd
        || !hasText(path, start, TRAINS_BYTES)
        || !hasText(path, trainEnd, DAYS_BYTES)
        || !hasText(path, dayEnd, AVAILABILITY_BYTES)) {
      return PlainRead.INVALID;
    }
    long train =
        PlainRead.parseNumber(path, trainStart, trainEnd)
            - (isWarmingUp ? shadowTrains.firstNumber() : 0);
    long day = PlainRead.parseNumber(path, dayStart, dayEnd);
    if (train < 0 || train >= inventory.trains() || day < 0 || day >= inventory.days()) {
      return PlainRead.INVALID;
    }
    return inventory.getKey((int) train + (isWarmingUp ? inventory.trains() : 0), (int) day);
  }

  private static boolean hasText(byte[] path, int start, byte[] text) {
    return Arrays.equals(path, start, start + text.length, text, 0, text.length);
  }

  static RequestContext createContext(PlainRead read, NanoClock clock, long startNanos) {
    long timeoutMillis =
        read.timeoutMillis() == PlainRead.ABSENT
            ? MAX_TIMEOUT_MILLIS
            : Math.min(read.timeoutMillis(), MAX_TIMEOUT_MILLIS);
    return new RequestContext(
        Deadline.of(clock, startNanos, MILLISECONDS.toNanos(timeoutMillis)),
        Priority.NORMAL,
        read.isRetry());
  }

  static RequestContext decodeContext(Request request, long startNanos) throws ProblemException {
    if (request.sentMillis() != null) {
      parseSentMillis(request.sentMillis());
    }
    try {
      return CONTEXT_HEADERS.readContext(
          request.timeoutMillis(),
          request.retryAttempt(),
          Priority.NORMAL,
          NanoClock.SYSTEM,
          startNanos);
    } catch (IllegalArgumentException exception) {
      throw createMalformed(String.valueOf(exception.getMessage()));
    }
  }

  static long parseSentMillis(CharSequence text) throws ProblemException {
    return parseNumber("Request-Sent-Ms", text);
  }

  static void requireRead(Request request, String allowedMethods) throws ProblemException {
    if (!request.isRead()) {
      throw new ProblemException(Problem.rejectMethod(allowedMethods));
    }
  }

  /** The result is valid until the next call. */
  CharSequence formatPath(Message message) {
    if (message instanceof ReadAvailability read) {
      return formatKeyPath(read, AVAILABILITY_SUFFIX, "");
    } else if (message instanceof BookSeat booking) {
      return formatKeyPath(booking, BOOKINGS_PREFIX, booking.bookingId());
    } else if (message instanceof ReadBooking read) {
      return formatKeyPath(read, BOOKINGS_PREFIX, read.bookingId());
    } else if (message instanceof ReadCapacity) {
      return CAPACITY_PATH;
    } else if (message instanceof Ping) {
      return HEALTH_PATH;
    }
    throw new IllegalArgumentException("the rider API has no request for " + message);
  }

  private CharSequence formatKeyPath(RiderRequest request, String resource, String id) {
    long train = shadowTrains.getTrainNumber(inventory, request.key());
    int day = inventory.getDay(request.key());
    keyPath.setLength(TRAINS_PREFIX.length());
    return keyPath.append(train).append(DAYS_PREFIX).append(day).append(resource).append(id);
  }

  /** Returns the body of a request, which is empty unless it is a booking. */
  static byte[] encodeBody(Message message) {
    if (!(message instanceof BookSeat booking)) {
      return Request.NO_BODY;
    }
    String seat = booking.seat() == BookSeat.ANY_SEAT ? "" : ",\"seat\":" + booking.seat();
    return ("{\"rider\":" + booking.rider() + seat + "}").getBytes(US_ASCII);
  }

  private BookSeat decodeBooking(int key, String bookingId, byte[] body) throws ProblemException {
    JsonObject json = JsonObject.parse(body, BOOKING_MEMBERS);
    long rider = json.getLong("rider", 0, Long.MAX_VALUE);
    int seat =
        json.hasMember("seat")
            ? (int) json.getLong("seat", 0, inventory.seats() - 1)
            : BookSeat.ANY_SEAT;
    return new BookSeat(key, bookingId, rider, seat);
  }

  private int parseShadowTrain(String text) throws ProblemException {
    long index = parseNumber("train", text) - shadowTrains.firstNumber();
    if (index < 0 || index >= inventory.trains()) {
      throw new ProblemException(ResponseCodec.encodeProblem(Refusal.NOT_FORWARDED));
    }
    return inventory.trains() + (int) index;
  }

  private static int parseIndex(String name, String text, int count) throws ProblemException {
    long index = parseNumber(name, text);
    if (index >= count) {
      throw new ProblemException(
          Problem.NOT_FOUND, name + " must be in [0, " + count + "), got " + text);
    }
    return (int) index;
  }

  /** Parses ASCII digits with no sign, saturating at {@link Long#MAX_VALUE}. */
  static long parseNumber(String name, CharSequence text) throws ProblemException {
    try {
      return ContextHeaders.parseNumber(name, text);
    } catch (IllegalArgumentException exception) {
      throw createMalformed(exception.getMessage() + ", got " + text);
    }
  }
}
