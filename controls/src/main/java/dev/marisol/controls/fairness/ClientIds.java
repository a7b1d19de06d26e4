package dev.marisol.controls.fairness;

/** Reduces a client's identity, such as a user name or an address, to a 64-bit client id. */
public final class ClientIds {
  /** The request header that states the identity. */
  public static final String HEADER = "Client-Id";

  /** The id of a request without an identity. No text has this id. */
  public static final long ANONYMOUS = 0;

  // The parameters of FNV-1a.
  private static final long OFFSET_BASIS = 0xcbf29ce484222325L;
  private static final long PRIME = 0x100000001b3L;

  private ClientIds() {}

  /** Returns the id of {@code identity}, which is the same in every process. */
  public static long hashText(CharSequence identity) {
    long hash = OFFSET_BASIS;
    for (int index = 0; index < identity.length(); index++) {
      hash = (hash ^ identity.charAt(index)) * PRIME;
    }
    return hash == ANONYMOUS ? 1 : hash;
  }

  /** As {@link #hashText}, for the ISO 8859-1 text from {@code start} to {@code end}. */
  public static long hashBytes(byte[] identity, int start, int end) {
    long hash = OFFSET_BASIS;
    for (int index = start; index < end; index++) {
      hash = (hash ^ Byte.toUnsignedInt(identity[index])) * PRIME;
    }
    return hash == ANONYMOUS ? 1 : hash;
  }

  /** Makes every bit of the result depend on every bit of {@code value}, as SplitMix64 does. */
  static long mixBits(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }
}
