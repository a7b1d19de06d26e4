package dev.marisol.node.http;

import static io.netty.handler.codec.http2.Http2Error.COMPRESSION_ERROR;

import io.netty.handler.codec.http2.Http2Exception;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Decodes the Huffman code of HPACK (RFC 7541, appendix B), which its code lengths determine. */
final class HuffmanDecoder {
  private static final int MIN_CODE_BITS = 5;

  /** For each symbol in order, its code length as a digit in base 32. */
  private static final String CODE_LENGTHS =
      "dnsssssssoussussssssssusssssssss6aacd68baa8b8666555666666678f6cad"
          + "67777777777777777777777878djde6f56565666577666567655677777fbedskm"
          + "kkmmmnmnnnnnonoomnonnnnlmnmnnomlkmmnnlnmmolmnnllmlnmnnkmmmnmmnqqk"
          + "jmnmpqqqrrqopjlqrrqrollqqsrrrkoklmllnmmppooqnqrqqrrrrrsrrrrrqu";

  private static final int END_OF_STRING = 256;
  private static final int MAX_CODE_BITS = 30;
  private static final long SUFFIX_MASK = -1L >>> Byte.SIZE;

  /** Covers the letters, the digits and the punctuation of a path. */
  private static final int TABLE_BITS = 8;

  /** By the next byte of input: the symbol, shifted left by 8, and its length. 0 if longer. */
  private static final int[] SHORT_CODES = new int[1 << TABLE_BITS];

  /** The symbols in the order of their codes, and those codes, aligned left in 30 bits. */
  private static final int[] SORTED_ENTRIES = new int[END_OF_STRING + 1];

  private static final int[] SORTED_CODES = new int[END_OF_STRING + 1];

  static {
    int index = 0;
    int code = 0;
    for (int length = MIN_CODE_BITS; length <= MAX_CODE_BITS; length++) {
      for (int symbol = 0; symbol <= END_OF_STRING; symbol++) {
        if (Character.digit(CODE_LENGTHS.charAt(symbol), 32) == length) {
          SORTED_ENTRIES[index] = symbol << Byte.SIZE | length;
          SORTED_CODES[index++] = code;
          code += 1 << (MAX_CODE_BITS - length);
        }
      }
    }
    for (int prefix = 0; prefix < SHORT_CODES.length; prefix++) {
      int entry = findEntry(prefix << (MAX_CODE_BITS - TABLE_BITS));
      SHORT_CODES[prefix] = (entry & 0xff) <= TABLE_BITS ? entry : 0;
    }
  }

  private HuffmanDecoder() {}

  /** Decodes {@code input} from {@code start} to {@code end}, and returns the decoded length. */
  static int decodeString(byte[] input, int start, int end, byte[] output) throws Http2Exception {
    int position = start;
    int outputLength = 0;
    long bits = 0; // Aligned left.
    int bitCount = 0;
    while (true) {
      if (bitCount < MAX_CODE_BITS) {
        for (; bitCount <= Long.SIZE - Byte.SIZE && position < end; bitCount += Byte.SIZE) {
          bits |= (input[position++] & 0xffL) << (Long.SIZE - Byte.SIZE - bitCount);
        }
      }
      int entry = SHORT_CODES[(int) (bits >>> (Long.SIZE - TABLE_BITS))];
      if (entry == 0) {
        entry = findEntry((int) (bits >>> (Long.SIZE - MAX_CODE_BITS)));
      }
      int length = entry & 0xff;
      if (length > bitCount || entry >> Byte.SIZE == END_OF_STRING) {
        break;
      }
      output[outputLength++] = (byte) (entry >> Byte.SIZE);
      bits <<= length;
      bitCount -= length;
    }
    if (bitCount >= Byte.SIZE || bits != ~(-1L >>> bitCount)) {
      throw Http2Exception.connectionError(
          COMPRESSION_ERROR, "a Huffman string must end with at most 7 bits that are all 1");
    }
    return outputLength;
  }

  static int getMaxDecodedLength(int encodedLength) {
    return encodedLength * Byte.SIZE / MIN_CODE_BITS;
  }

  /** Returns the last 56 bits of the code of {@code text}, whose last code must end with a 0. */
  static long encodeSuffix(byte[] text) {
    long bits = 0;
    for (byte symbol : text) {
      int index = 0;
      while (SORTED_ENTRIES[index] >> Byte.SIZE != symbol) {
        index++;
      }
      int length = SORTED_ENTRIES[index] & 0xff;
      bits = bits << length | SORTED_CODES[index] >> (MAX_CODE_BITS - length);
    }
    return bits & SUFFIX_MASK;
  }

  /** Returns whether {@code code}, without its padding of ones, ends with {@code suffixBits}. */
  static boolean endsWith(byte[] code, long suffixBits) {
    if (code.length < Long.BYTES) {
      return false;
    }
    long bits = ByteBuffer.wrap(code).getLong(code.length - Long.BYTES);
    return (bits >>> Long.numberOfTrailingZeros(~bits) & SUFFIX_MASK) == suffixBits;
  }

  private static int findEntry(int bits) {
    int index = Arrays.binarySearch(SORTED_CODES, bits);
    return SORTED_ENTRIES[index >= 0 ? index : -index - 2];
  }
}
