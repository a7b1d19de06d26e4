package dev.marisol.node.http;

/** Writes non-negative decimal numbers into byte arrays, without a string in between. */
final class Digits {
  private Digits() {}

  static int countDigits(long value) {
    int digitCount = 1;
    for (long rest = value; rest >= 10; rest /= 10) {
      digitCount++;
    }
    return digitCount;
  }

  /** Writes the last {@code digitCount} digits of {@code value} from {@code start} on. */
  static void writeDigits(byte[] output, int start, int digitCount, long value) {
    long rest = value;
    for (int index = start + digitCount - 1; index >= start; index--, rest /= 10) {
      output[index] = (byte) ('0' + rest % 10);
    }
  }
}
