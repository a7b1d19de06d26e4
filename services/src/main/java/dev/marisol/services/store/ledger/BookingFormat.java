package dev.marisol.services.store.ledger;

import dev.marisol.services.protocol.RiderRequest.BookSeat;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;

/** The binary form of booking requests and saved bookings, on disk and between replicas. */
public final class BookingFormat {
  /** The longest booking id, in bytes. */
  public static final int MAX_ID_LENGTH = 64;

  /** Set in the byte of the id's length if a request id follows, as of format version 3. */
  private static final int REQUEST_ID_FLAG = 0x80;

  private BookingFormat() {}

  public static void writeRequest(BookSeat request, ByteBuf output) {
    output.writeInt(request.key()).writeLong(request.rider()).writeInt(request.seat());
    boolean hasRequestId = request.requestId() != BookSeat.NO_REQUEST_ID;
    output.writeByte(request.bookingId().length() | (hasRequestId ? REQUEST_ID_FLAG : 0));
    output.writeCharSequence(request.bookingId(), StandardCharsets.ISO_8859_1);
    if (hasRequestId) {
      output.writeLong(request.requestId());
    }
  }

  public static BookSeat readRequest(ByteBuf input) {
    int key = input.readInt();
    long rider = input.readLong();
    int seat = input.readInt();
    int lengthAndFlag = input.readUnsignedByte();
    String bookingId =
        input.readString(lengthAndFlag & ~REQUEST_ID_FLAG, StandardCharsets.ISO_8859_1);
    long requestId =
        (lengthAndFlag & REQUEST_ID_FLAG) == 0 ? BookSeat.NO_REQUEST_ID : input.readLong();
    return new BookSeat(key, bookingId, rider, seat, requestId);
  }

  public static void writeBooking(SavedBooking booking, ByteBuf output) {
    writeRequest(booking.request(), output.writeLong(booking.logIndex()).writeInt(booking.seat()));
  }

  public static SavedBooking readBooking(ByteBuf input) {
    return new SavedBooking(input.readLong(), input.readInt(), readRequest(input));
  }
}
