package dev.marisol.controls.cache;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.RequestContext;
import java.time.Duration;
import java.time.InstantSource;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletionStage;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A store on a server that maps keys to text, such as Redis or Memcached. Thread-safe if its
 * functions are.
 *
 * <p>The text is {@code CURRENT_AT:EXPIRES_AT:VALUE}, with both times in epoch milliseconds. An
 * entry of another process counts as older by the {@linkplain #withMaxClockSkew maximum clock
 * skew}. Text that cannot be decoded, or that is dated over 1 s and that skew ahead, is a miss, and
 * the next load replaces it.
 *
 * @param <K> the key type
 * @param <V> the value type
 */
public final class KeyValueCacheStore<K, V> implements CacheStore<K, V> {
  private static final Pattern HEADER = Pattern.compile("([0-9]{1,15}):([0-9]{1,15}):");
  private static final long DEFAULT_CLOCK_SKEW_MILLIS = 1000;

  private static final int MAX_TRACKED_WRITE_COUNT = 16_384;

  private record Write(int keyHash, long currentAtMillis, int textHash) {}

  /** An entry of the server, with hashes of its encoded value, and of that and its date. */
  record StoredEntry<V>(CacheEntry<V> entry, long valueHash, long textHash) {}

  /** Its own latest writes, whose times have no skew. Guarded by itself. */
  private final Set<Write> ownWrites = new LinkedHashSet<>();

  private final Function<K, ? extends CompletionStage<@Nullable String>> reader;
  private final BiConsumer<K, String> writer;
  private final Function<V, String> encoder;
  private final Function<String, V> decoder;
  private final InstantSource wallClock;
  private final NanoClock clock;
  final long maxClockSkewNanos;

  /**
   * Creates a store on the system's wall clock.
   *
   * @param reader starts a read without blocking; its stage completes with null for an absent key
   * @param writer starts a write without blocking. The server should keep the text for {@code
   *     maxStaleness}, so that an expired entry can still be served
   */
  public KeyValueCacheStore(
      Function<K, ? extends CompletionStage<@Nullable String>> reader,
      BiConsumer<K, String> writer,
      Function<V, String> encoder,
      Function<String, V> decoder) {
    this(reader, writer, encoder, decoder, InstantSource.system(), NanoClock.SYSTEM);
  }

  /** Creates a store that converts between {@code wallClock} and the cache's {@code clock}. */
  public KeyValueCacheStore(
      Function<K, ? extends CompletionStage<@Nullable String>> reader,
      BiConsumer<K, String> writer,
      Function<V, String> encoder,
      Function<String, V> decoder,
      InstantSource wallClock,
      NanoClock clock) {
    this(
        reader,
        writer,
        encoder,
        decoder,
        wallClock,
        clock,
        MILLISECONDS.toNanos(DEFAULT_CLOCK_SKEW_MILLIS));
  }

  private KeyValueCacheStore(
      Function<K, ? extends CompletionStage<@Nullable String>> reader,
      BiConsumer<K, String> writer,
      Function<V, String> encoder,
      Function<String, V> decoder,
      InstantSource wallClock,
      NanoClock clock,
      long maxClockSkewNanos) {
    this.maxClockSkewNanos = maxClockSkewNanos;
    this.reader = reader;
    this.writer = writer;
    this.encoder = encoder;
    this.decoder = decoder;
    this.wallClock = wallClock;
    this.clock = clock;
  }

  /**
   * Returns a copy for processes whose wall clocks differ by at most {@code maxClockSkew}. The
   * default is 1 s. Processes share no entries unless {@code maxStaleness} is longer.
   */
  public KeyValueCacheStore<K, V> withMaxClockSkew(Duration maxClockSkew) {
    if (maxClockSkew.isNegative() || maxClockSkew.compareTo(Duration.ofHours(1)) > 0) {
      throw new IllegalArgumentException("maxClockSkew must be from 0 to 1 h, got " + maxClockSkew);
    }
    return new KeyValueCacheStore<>(
        reader, writer, encoder, decoder, wallClock, clock, maxClockSkew.toNanos());
  }

  @Override
  public CompletionStage<CacheLookup<V>> get(K key, RequestContext context) {
    return readEntry(key)
        .thenApply(stored -> CacheLookup.of(stored == null ? null : stored.entry()));
  }

  CompletionStage<@Nullable StoredEntry<V>> readEntry(K key) {
    return reader.apply(key).thenApply(text -> text == null ? null : parseEntry(key, text));
  }

  @Override
  public void put(K key, CacheEntry<V> entry) {
    writeEntry(key, entry, encodeValue(entry.value()));
  }

  String encodeValue(V value) {
    return String.valueOf(encoder.apply(value));
  }

  /** Returns the 64-bit FNV-1a hash. Similar strings share a {@code hashCode} too often. */
  static long hashText(String text) {
    long hash = 0xcbf29ce484222325L;
    for (int index = 0; index < text.length(); index++) {
      hash = (hash ^ text.charAt(index)) * 0x100000001b3L;
    }
    return hash;
  }

  void writeEntry(K key, CacheEntry<V> entry, String valueText) {
    // Read before the age, so that a pause between the two dates the entry earlier.
    long nowMillis = wallClock.millis();
    // The 2 ms cover the truncation of the age here, and of the reader's clock.
    long currentAtMillis = nowMillis - NANOSECONDS.toMillis(entry.ageNanos()) - 2;
    long expiresAtMillis = nowMillis + NANOSECONDS.toMillis(entry.ttlNanos());
    String text = currentAtMillis + ":" + expiresAtMillis + ":" + valueText;
    synchronized (ownWrites) {
      ownWrites.add(new Write(key.hashCode(), currentAtMillis, text.hashCode()));
      if (ownWrites.size() > MAX_TRACKED_WRITE_COUNT) {
        ownWrites.remove(ownWrites.iterator().next());
      }
    }
    writer.accept(key, text);
  }

  private boolean isOwnWrite(Write write) {
    synchronized (ownWrites) {
      return ownWrites.contains(write);
    }
  }

  /** Overwrites the entry with text that is a miss. */
  @Override
  public void invalidate(K key) {
    writer.accept(key, "invalidated");
  }

  private @Nullable StoredEntry<V> parseEntry(K key, String text) {
    Matcher header = HEADER.matcher(text);
    if (!header.lookingAt()) {
      return null;
    }
    String valueText = text.substring(header.end());
    V value;
    try {
      value = decoder.apply(valueText);
    } catch (RuntimeException writtenInAnotherFormat) {
      return null;
    }
    // Read before the wall clock, for the same reason as in put.
    long nowNanos = clock.nanoTime();
    long nowMillis = wallClock.millis();
    long currentAtMillis = Long.parseLong(header.group(1));
    boolean isOwn = isOwnWrite(new Write(key.hashCode(), currentAtMillis, text.hashCode()));
    long ageMillis = nowMillis - currentAtMillis;
    long ttlMillis = Long.parseLong(header.group(2)) - nowMillis;
    if (value == null
        || -ageMillis
            > Math.max(DEFAULT_CLOCK_SKEW_MILLIS, NANOSECONDS.toMillis(maxClockSkewNanos))) {
      return null;
    }
    CacheEntry<V> entry =
        new CacheEntry<>(
            value,
            clock,
            nowNanos - MILLISECONDS.toNanos(Math.max(0, ageMillis)),
            nowNanos + MILLISECONDS.toNanos(ttlMillis),
            isOwn ? 0 : maxClockSkewNanos);
    long valueHash = hashText(valueText);
    return new StoredEntry<>(entry, valueHash, valueHash ^ hashText(header.group()));
  }
}
