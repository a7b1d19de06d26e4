package dev.marisol.node.http;

import static dev.marisol.node.http.ProblemException.createMalformed;
import static io.netty.handler.codec.http.HttpResponseStatus.CREATED;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.Availability;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.BookingResult.Status;
import dev.marisol.services.protocol.Queued;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.RiderRequest.ReadBooking;
import dev.marisol.services.protocol.RoutedRefusal;
import dev.marisol.services.protocol.StatusMessage.Capacity;
import dev.marisol.services.protocol.StatusMessage.Ping;
import dev.marisol.services.settings.Inventory;
import java.io.IOException;
import java.util.Arrays;
import java.util.Set;

/** Converts between the rider API's HTTP responses and protocol replies. */
final class ResponseCodec {
  private static final long NANOS_PER_MILLI = MILLISECONDS.toNanos(1);
  private static final Set<String> BOOKING_MEMBERS =
      Set.of("booking_id", "train", "day", "seat", "rider");
  private static final Set<String> CAPACITY_MEMBERS = Set.of("advertised_capacity");

  private final Inventory inventory;
  private final AvailabilityJson availabilityJson;

  ResponseCodec(Inventory inventory) {
    this.inventory = inventory;
    availabilityJson = new AvailabilityJson(inventory);
  }

  static long roundUpToMillis(long nanos) {
    return -Math.floorDiv(-Math.max(0, nanos), NANOS_PER_MILLI);
  }

  /** Encodes an answer that must not be written after {@code expiryNanos}. */
  Response encodeAvailability(int key, Availability availability, long expiryNanos) {
    return Response.createJson(OK, availabilityJson.encode(key, availability), expiryNanos);
  }

  /** Encodes the reply to any request but a read of an availability. */
  Response encode(Message request, Message reply) {
    if (reply instanceof Capacity capacity) {
      return Response.createJson(
          OK,
          JsonObject.write(
              json -> json.writeNumberField("advertised_capacity", capacity.requestsPerSecond())));
    } else if (reply instanceof BookingResult result) {
      return result.status() == Status.CREATED || result.status() == Status.EXISTING
          ? encodeBooking((RiderRequest) request, result)
          : encodeProblem(BookingResult.withoutBooking(result.status()));
    }
    return encodeProblem(reply);
  }

  /** Decodes the response to {@code request}, checking every member against it. */
  Message decode(Message request, int statusCode, byte[] body) throws ProblemException {
    boolean created = statusCode == CREATED.code() && request instanceof BookSeat;
    if (statusCode != OK.code() && !created) {
      return decodeProblem(request, statusCode, body);
    } else if (request instanceof ReadAvailability read) {
      return availabilityJson.decode(read.key(), body);
    } else if (request instanceof Ping) {
      return request;
    } else if (request instanceof RiderRequest booking) {
      Status bookingStatus = created ? Status.CREATED : Status.EXISTING;
      return decodeBooking(booking, bookingStatus, JsonObject.parse(body, BOOKING_MEMBERS));
    }
    return new Capacity(
        JsonObject.parse(body, CAPACITY_MEMBERS).getLong("advertised_capacity", 0, Long.MAX_VALUE));
  }

  private Response encodeBooking(RiderRequest request, BookingResult result) {
    byte[] body =
        JsonObject.write(
            json -> {
              json.writeStringField("booking_id", getBookingId(request));
              writeKey(json, request);
              json.writeNumberField("seat", result.seat());
              json.writeNumberField("rider", result.rider());
            });
    return Response.createJson(result.status() == Status.CREATED ? CREATED : OK, body);
  }

  private BookingResult decodeBooking(RiderRequest request, Status bookingStatus, JsonObject json)
      throws ProblemException {
    checkKey(json, request);
    String bookingId = json.getString("booking_id");
    if (!bookingId.equals(getBookingId(request))) {
      throw createMalformed("booking_id must be " + getBookingId(request) + ", got " + bookingId);
    }
    return new BookingResult(
        bookingStatus,
        (int) json.getLong("seat", 0, inventory.seats() - 1),
        json.getLong("rider", 0, Long.MAX_VALUE));
  }

  static Response encodeProblem(Message reply) {
    if (reply instanceof RoutedRefusal routed) {
      return RouteMember.addRoute(encodeProblem(routed.refusal()), routed.bookingNodes());
    } else if (reply instanceof Queued queued) {
      return QueuedProblem.encode(queued);
    }
    for (ReplyProblem problem : ReplyProblem.ALL) {
      if (problem.reply().equals(reply)) {
        return problem.response();
      }
    }
    throw new IllegalArgumentException("the rider API has no response for " + reply);
  }

  private static Message decodeProblem(Message request, int statusCode, byte[] body)
      throws ProblemException {
    boolean concernsBooking = request instanceof BookSeat || request instanceof ReadBooking;
    for (ReplyProblem problem : ReplyProblem.ALL) {
      if (Arrays.equals(problem.response().body(), body)
          && problem.response().status().code() == statusCode
          && (concernsBooking || !(problem.reply() instanceof BookingResult))) {
        return problem.reply();
      }
    }
    if (QueuedProblem.matchesResponse(statusCode, body)) {
      return QueuedProblem.decode(body);
    }
    RouteMember member = RouteMember.findInBody(body);
    if (member != null
        && decodeProblem(request, statusCode, member.remainingBody()) instanceof Refusal refusal) {
      return new RoutedRefusal(refusal, member.bookingNodes());
    }
    throw createMalformed("unexpected body " + new String(body, UTF_8));
  }

  private void writeKey(JsonGenerator json, RiderRequest request) throws IOException {
    json.writeNumberField("train", inventory.getTrain(request.key()));
    json.writeNumberField("day", inventory.getDay(request.key()));
  }

  private void checkKey(JsonObject json, RiderRequest request) throws ProblemException {
    json.requireLong("train", inventory.getTrain(request.key()));
    json.requireLong("day", inventory.getDay(request.key()));
  }

  private static String getBookingId(RiderRequest request) {
    return request instanceof BookSeat booking
        ? booking.bookingId()
        : ((ReadBooking) request).bookingId();
  }
}
