package dev.marisol.services.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** An immutable set of sold seats. Seat n is bit {@code n % 8} of byte {@code n / 8}. */
public final class SeatMap {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private final byte[] bits;

  private SeatMap(byte[] bits) {
    this.bits = bits;
  }

  public static SeatMap createEmpty(int seatCount) {
    return new SeatMap(new byte[(seatCount + 7) / 8]);
  }

  /** Takes ownership of {@code bits}. */
  public static SeatMap wrap(byte[] bits) {
    return new SeatMap(bits);
  }

  /** Returns the backing array, which callers must not modify. */
  public byte[] getBytes() {
    return bits;
  }

  public boolean isSold(int seat) {
    return (bits[seat >>> 3] & (1 << (seat & 7))) != 0;
  }

  public SeatMap withSold(int seat) {
    byte[] copy = bits.clone();
    copy[seat >>> 3] |= (byte) (1 << (seat & 7));
    return new SeatMap(copy);
  }

  public int countSold() {
    int soldCount = 0;
    int index = 0;
    for (; index + Long.BYTES <= bits.length; index += Long.BYTES) {
      soldCount += Long.bitCount((long) LONGS.get(bits, index));
    }
    for (; index < bits.length; index++) {
      soldCount += Integer.bitCount(bits[index] & 0xff);
    }
    return soldCount;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SeatMap seatMap && Arrays.equals(bits, seatMap.bits);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bits);
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(bits);
  }
}
