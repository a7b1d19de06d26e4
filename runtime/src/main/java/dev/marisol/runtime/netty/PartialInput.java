package dev.marisol.runtime.netty;

import io.netty.buffer.ByteBuf;

/** The bytes that a decoder holds between reads, since they are not yet a whole message. */
public final class PartialInput {
  private PartialInput() {}

  /** Returns the most memory that {@code cumulation} holds after {@link #trimBuffer}. */
  public static int countHeldBytes(ByteBuf cumulation) {
    return Math.min(cumulation.capacity(), 2 * cumulation.readableBytes());
  }

  /**
   * Shrinks {@code cumulation} to at most twice its readable bytes. A single byte would otherwise
   * keep a whole receive buffer. No slice of {@code cumulation} may be in use.
   */
  public static void trimBuffer(ByteBuf cumulation) {
    if (cumulation.isReadable() && cumulation.capacity() / 2 > cumulation.readableBytes()) {
      cumulation.discardReadBytes().capacity(cumulation.writerIndex());
    }
  }
}
