package dev.marisol.runtime.netty;

import dev.marisol.runtime.Frame;
import dev.marisol.runtime.MessageCodec;
import io.netty.buffer.ByteBuf;

/** The wire format of a frame: a kind byte, the record's components, then the message. */
final class FrameCodec {
  private static final byte FIRST_REQUEST = 0;
  private static final byte RETRIED_REQUEST = 1;
  private static final byte REPLY = 2;
  private static final byte LATE_REQUEST_REPLY = 3;
  private static final byte WRITE_INTERVAL = 4;

  private final MessageCodec messageCodec;

  FrameCodec(MessageCodec messageCodec) {
    this.messageCodec = messageCodec;
  }

  void encode(Frame frame, ByteBuf output) {
    if (frame instanceof Frame.Request request) {
      output
          .writeByte(request.retry() ? RETRIED_REQUEST : FIRST_REQUEST)
          .writeLong(request.callId())
          .writeLong(request.sentAtNanos())
          .writeLong(request.ageNanos())
          .writeLong(request.timeoutNanos())
          .writeShort(request.priority());
    } else if (frame instanceof Frame.Reply reply) {
      boolean isLate = reply.receivedAtNanos() != Frame.NOT_LATE;
      output
          .writeByte(isLate ? LATE_REQUEST_REPLY : REPLY)
          .writeLong(reply.callId())
          .writeLong(reply.backlogNanos());
      if (isLate) {
        output.writeLong(reply.receivedAtNanos());
      }
    }
    messageCodec.encode(frame.message(), output);
  }

  /** Encodes a packet that carries the sender's {@link WritePacer} interval instead of a frame. */
  static void encodeWriteInterval(long intervalNanos, ByteBuf output) {
    output.writeByte(WRITE_INTERVAL).writeLong(intervalNanos);
  }

  static boolean isWriteInterval(ByteBuf input) {
    return input.readableBytes() == 1 + Long.BYTES
        && input.getByte(input.readerIndex()) == WRITE_INTERVAL;
  }

  static long decodeWriteInterval(ByteBuf input) {
    return input.skipBytes(1).readLong();
  }

  /** Decodes all of {@code input}. It throws as {@link MessageCodec#decode} does. */
  Frame decode(ByteBuf input) {
    byte kind = input.readByte();
    Frame frame =
        switch (kind) {
          case FIRST_REQUEST, RETRIED_REQUEST ->
              new Frame.Request(
                  input.readLong(),
                  input.readLong(),
                  input.readLong(),
                  input.readLong(),
                  input.readShort(),
                  kind == RETRIED_REQUEST,
                  messageCodec.decode(input));
          case REPLY ->
              new Frame.Reply(input.readLong(), input.readLong(), messageCodec.decode(input));
          case LATE_REQUEST_REPLY ->
              new Frame.Reply(
                  input.readLong(),
                  input.readLong(),
                  readReceiveTime(input),
                  messageCodec.decode(input));
          default -> throw new IllegalArgumentException("unknown frame kind " + kind);
        };
    if (input.isReadable()) {
      throw new IllegalArgumentException(input.readableBytes() + " bytes follow the message");
    }
    return frame;
  }

  private static long readReceiveTime(ByteBuf input) {
    long receivedAtNanos = input.readLong();
    if (receivedAtNanos == Frame.NOT_LATE) {
      throw new IllegalArgumentException("the reply to a late request has no receivedAtNanos");
    }
    return receivedAtNanos;
  }
}
