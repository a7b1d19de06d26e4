package dev.marisol.node.http;

import dev.marisol.controls.fairness.ClientIds;
import org.jspecify.annotations.Nullable;

/**
 * A valid GET of an availability, without a query or a body. Nearly all requests are such reads, so
 * both HTTP versions parse them from bytes, and keep no {@link Request} or stream for them. See
 * journal/gateway-request-path.md.
 *
 * @param timeoutMillis the value of {@code Request-Timeout-Ms}, or {@link #ABSENT}
 * @param sentMillis the value of {@code Request-Sent-Ms}, or {@link #ABSENT}
 * @param clientId the hash of {@code Client-Id}, or {@link ClientIds#ANONYMOUS}
 * @param ticket the value of {@code Queue-Ticket}
 */
record PlainRead(
    int key,
    long timeoutMillis,
    long sentMillis,
    boolean isRetry,
    long clientId,
    @Nullable CharSequence ticket) {
  /** The value of a header that the request does not have. */
  static final long ABSENT = -1;

  /** The value of anything that is not a plain number, and the key of any other path. */
  static final int INVALID = -2;

  /** A number of 19 digits that exceeds 63 bits is still below 2^64, and so turns negative. */
  private static final int MAX_DIGIT_COUNT = 19;

  /** Parses {@code text} from {@code start} to {@code end} as ASCII digits. */
  static long parseNumber(byte[] text, int start, int end) {
    if (end <= start || end - start > MAX_DIGIT_COUNT) {
      return INVALID;
    }
    long value = 0;
    for (int index = start; index < end; index++) {
      int digit = text[index] - '0';
      if (digit < 0 || digit > 9) {
        return INVALID;
      }
      value = 10 * value + digit;
    }
    return value < 0 ? INVALID : value;
  }

  /** Returns whether these values make a read. If not, the general path decides on the request. */
  static boolean areValid(int key, long timeoutMillis, long sentMillis, long retryAttempt) {
    return key != INVALID
        && timeoutMillis != INVALID
        && sentMillis != INVALID
        && retryAttempt != INVALID;
  }
}
