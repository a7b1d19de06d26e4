package dev.marisol.controls;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Carries a {@link RequestContext} in request headers. An instance holds what a server accepts from
 * its callers. The deadline travels as the time left, so clocks need not be synchronized.
 * Immutable.
 *
 * @param maxTimeout the timeout of a request that states none. A header can only shorten it
 * @param trustsPriority whether callers may set their priority, up to {@link Priority#CRITICAL}.
 *     Set it only behind your own services
 */
public record ContextHeaders(Duration maxTimeout, boolean trustsPriority) {
  /** The time left, in whole milliseconds. */
  public static final String TIMEOUT_HEADER = "Request-Timeout-Ms";

  /** The {@link Priority#level() priority level}. */
  public static final String PRIORITY_HEADER = "Request-Priority";

  /** Above 0 if the request, or one upstream of it, is a retry. */
  public static final String RETRY_HEADER = "Retry-Attempt";

  /** Validates {@code maxTimeout}. */
  public ContextHeaders {
    if (maxTimeout.isNegative() || maxTimeout.isZero()) {
      throw new IllegalArgumentException("maxTimeout must be positive, got " + maxTimeout);
    }
  }

  /** Creates a reader that ignores the priority header. */
  public ContextHeaders(Duration maxTimeout) {
    this(maxTimeout, false);
  }

  /** Passes the name and value of each header that describes {@code context} to {@code setter}. */
  public static void writeContext(RequestContext context, BiConsumer<String, String> setter) {
    Deadline deadline = context.deadline();
    if (deadline.getTimeoutNanos() != Deadline.NEVER) {
      long remainingMillis = TimeUnit.NANOSECONDS.toMillis(deadline.getRemainingNanos());
      setter.accept(TIMEOUT_HEADER, Long.toString(Math.max(0, remainingMillis)));
    }
    // The header has no demoted levels. The mildest is sent as the lowest rank, others as
    // background.
    int level = context.priority().level();
    setter.accept(PRIORITY_HEADER, Integer.toString(level == -1 ? 1 : Math.max(0, level)));
    if (context.isRetry()) {
      setter.accept(RETRY_HEADER, "1");
    }
  }

  /**
   * Returns the context of a request that arrives now.
   *
   * @param getter returns the value of a header, or null if it is absent
   * @param localPriority the server's own classification. A trusted header replaces it, unless it
   *     is {@link Priority#EXEMPT}
   * @throws IllegalArgumentException if a header that is read is not a non-negative integer. The
   *     message names the header but not its value, so it is safe to send back
   */
  public RequestContext readContext(
      Function<String, @Nullable String> getter, Priority localPriority) {
    RequestContext context =
        readContext(
            getter.apply(TIMEOUT_HEADER),
            getter.apply(RETRY_HEADER),
            localPriority,
            NanoClock.SYSTEM,
            NanoClock.SYSTEM.nanoTime());
    if (!trustsPriority || localPriority.equals(Priority.EXEMPT)) {
      return context;
    }
    long level = parseNumber(PRIORITY_HEADER, getter.apply(PRIORITY_HEADER), localPriority.level());
    return context.withPriority(new Priority((int) Math.min(level, Priority.CRITICAL.level())));
  }

  /**
   * Returns the context of a request that began at {@code startNanos} on {@code clock}, for a
   * server that has already extracted the header values.
   *
   * @param timeoutValue the value of {@link #TIMEOUT_HEADER}, or null if it is absent
   * @param retryValue the value of {@link #RETRY_HEADER}, or null if it is absent
   * @throws IllegalArgumentException as {@link #readContext(Function, Priority)} does
   */
  public RequestContext readContext(
      @Nullable CharSequence timeoutValue,
      @Nullable CharSequence retryValue,
      Priority priority,
      NanoClock clock,
      long startNanos) {
    long timeoutNanos =
        Math.min(
            TimeUnit.MILLISECONDS.toNanos(
                parseNumber(TIMEOUT_HEADER, timeoutValue, Long.MAX_VALUE)),
            TimeUnit.NANOSECONDS.convert(maxTimeout));
    return new RequestContext(
        Deadline.of(clock, startNanos, timeoutNanos),
        priority,
        parseNumber(RETRY_HEADER, retryValue, 0) > 0);
  }

  private static long parseNumber(String name, @Nullable CharSequence text, long defaultValue) {
    return text == null ? defaultValue : parseNumber(name, text);
  }

  /**
   * Parses a numeric header value: ASCII digits with no sign, saturating at {@link Long#MAX_VALUE}.
   *
   * @throws IllegalArgumentException for any other text. The message has {@code name}, but not
   *     {@code text}
   */
  public static long parseNumber(String name, CharSequence text) {
    long value = 0;
    boolean isValid = !text.isEmpty();
    for (int index = 0; isValid && index < text.length(); index++) {
      int digit = text.charAt(index) - '0';
      isValid = digit >= 0 && digit <= 9;
      value = value > (Long.MAX_VALUE - digit) / 10 ? Long.MAX_VALUE : 10 * value + digit;
    }
    if (!isValid) {
      throw new IllegalArgumentException(name + " must be a non-negative integer");
    }
    return value;
  }
}
