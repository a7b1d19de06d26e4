package dev.marisol.node.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.CONNECTION_STREAM_ID;
import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;
import static io.netty.handler.codec.http2.Http2Error.FLOW_CONTROL_ERROR;

import dev.marisol.controls.NanoClock;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** The open streams of one HTTP/2 connection, and the flow control of what is sent on them. */
final class Http2Streams<S extends Http2Stream> {
  /** The size of a blocked stream's objects without its body. */
  private static final int STREAM_OVERHEAD_BYTES = 128;

  private final Http2FrameWriter writer;
  private final boolean closesAfterSending;
  private final Int2ObjectOpenHashMap<S> streamsById = new Int2ObjectOpenHashMap<>();
  private final ObjectLinkedOpenHashSet<S> blockedStreams = new ObjectLinkedOpenHashSet<>();

  /** The id and then the expiry of each stream with expiring data in the current output batch. */
  private final LongArrayList expiries = new LongArrayList();

  private long earliestExpiryNanos = Response.NO_EXPIRY;

  /** At least the greatest {@link Http2Stream#windowDelta} of any open stream. */
  private long maxWindowDelta;

  private long connectionWindow = DEFAULT_WINDOW_SIZE;
  private int initialStreamWindow = DEFAULT_WINDOW_SIZE;
  private boolean hasWindowChanged;
  private int lastStreamId;
  private int maxBlockedCount;
  private long blockedBodyBytes;
  private long sentMessageCount;

  /** {@code closesAfterSending} is true for a server, whose message is a stream's last. */
  Http2Streams(Http2FrameWriter writer, boolean closesAfterSending) {
    this.writer = writer;
    this.closesAfterSending = closesAfterSending;
  }

  /** Adds {@code stream}, whose id must exceed {@link #getLastStreamId}. */
  void open(S stream) {
    lastStreamId = stream.id;
    streamsById.put(stream.id, stream);
  }

  /** Adds a stream that {@link #recordOpening} has counted. */
  void restore(S stream) {
    streamsById.put(stream.id, stream);
  }

  /** Counts a new stream whose state the caller keeps. */
  void recordOpening(int streamId) {
    lastStreamId = streamId;
  }

  /** Removes a stream and drops its unsent data. Returns null if it was not open. */
  @Nullable S close(int streamId) {
    S stream = streamsById.remove(streamId);
    if (stream != null && !blockedStreams.isEmpty() && blockedStreams.remove(stream)) {
      blockedBodyBytes -= stream.outgoingBody.length;
    }
    return stream;
  }

  @Nullable S find(int streamId) {
    return streamsById.get(streamId);
  }

  int size() {
    return streamsById.size();
  }

  int countBlocked() {
    return blockedStreams.size();
  }

  long countBlockedBytes() {
    return blockedBodyBytes + (long) STREAM_OVERHEAD_BYTES * blockedStreams.size();
  }

  long getSentMessageCount() {
    return sentMessageCount;
  }

  int getLastStreamId() {
    return lastStreamId;
  }

  /** Sends the body that follows the headers. What flow control does not admit is sent later. */
  void finishMessage(S stream, byte[] body) {
    stream.outgoingBody = body;
    if (!sendBody(stream)) {
      blockedStreams.add(stream);
      blockedBodyBytes += body.length;
    }
  }

  /** Returns whether flow control admits {@code byteCount} in one frame of a new stream. */
  boolean canSendAtOnce(int byteCount) {
    return byteCount
        <= Math.min(connectionWindow, Math.min(initialStreamWindow, DEFAULT_MAX_FRAME_SIZE));
  }

  /**
   * Accounts for a new stream whose whole message the caller writes at once, without opening it.
   */
  void recordWholeStream(int streamId, int bodyByteCount) {
    recordOpening(streamId);
    recordWholeMessage(streamId, bodyByteCount, Response.NO_EXPIRY);
  }

  /** Accounts for a message that the caller writes at once, on a stream that is not open here. */
  void recordWholeMessage(int streamId, int bodyByteCount, long expiryNanos) {
    connectionWindow -= bodyByteCount;
    sentMessageCount++;
    recordExpiry(streamId, expiryNanos);
  }

  /** Applies {@code SETTINGS_INITIAL_WINDOW_SIZE} to every stream (RFC 9113, section 6.9.2). */
  void setInitialWindow(int byteCount) throws Http2Exception {
    if (byteCount + maxWindowDelta > Integer.MAX_VALUE) {
      maxWindowDelta =
          streamsById.values().stream()
              .mapToLong(stream -> stream.windowDelta)
              .reduce(0, Math::max);
      if (byteCount + maxWindowDelta > Integer.MAX_VALUE) {
        throw Http2Exception.connectionError(
            FLOW_CONTROL_ERROR,
            "every window must be below 2^31, got %d",
            byteCount + maxWindowDelta);
      }
    }
    initialStreamWindow = byteCount;
    hasWindowChanged = true;
  }

  void widenWindow(int streamId, int increment) throws Http2Exception {
    hasWindowChanged = true;
    long window = 0;
    if (streamId == CONNECTION_STREAM_ID) {
      connectionWindow += increment;
      window = connectionWindow;
    } else {
      S stream = find(streamId);
      if (stream != null) {
        stream.windowDelta += increment;
        maxWindowDelta = Math.max(maxWindowDelta, stream.windowDelta);
        window = initialStreamWindow + stream.windowDelta;
      }
    }
    if (window > Integer.MAX_VALUE) {
      throw Http2Exception.streamError(
          streamId, FLOW_CONTROL_ERROR, "the window must be below 2^31, got %d", window);
    }
  }

  /** Sends the data that the window changes since the last call admit. */
  void resumeBlockedStreams() {
    if (hasWindowChanged) {
      hasWindowChanged = false;
      maxBlockedCount = Math.max(maxBlockedCount, blockedStreams.size());
      for (Iterator<S> streams = blockedStreams.iterator();
          streams.hasNext() && connectionWindow > 0; ) {
        S stream = streams.next();
        if (sendBody(stream)) {
          blockedBodyBytes -= stream.outgoingBody.length;
          streams.remove();
        }
      }
      // An iterator's removals do not shrink the table.
      if (blockedStreams.size() < maxBlockedCount / 4) {
        blockedStreams.trim();
        maxBlockedCount = blockedStreams.size();
      }
    }
  }

  /**
   * Replaces the data of each stream that is past its expiry with a reset. The stream's HEADERS
   * frame stays in {@code batch}, because later header blocks may refer to its table entries.
   */
  void resetExpiredStreams(ByteBuf batch, NanoClock clock) {
    // The process can be paused during a removal too, so the clock is read again after it.
    while (!expiries.isEmpty() && clock.nanoTime() > earliestExpiryNanos) {
      long nowNanos = clock.nanoTime();
      IntSet expiredIds = new IntLinkedOpenHashSet();
      long[] pairs = expiries.toLongArray();
      clearExpiries();
      for (int index = 0; index < pairs.length; index += 2) {
        if (nowNanos > pairs[index + 1]) {
          expiredIds.add((int) pairs[index]);
        } else {
          recordExpiry((int) pairs[index], pairs[index + 1]);
        }
      }
      connectionWindow += Http2FrameWriter.removeDataFrames(batch, expiredIds);
      hasWindowChanged = true;
      for (int streamId : expiredIds.toIntArray()) {
        close(streamId);
        writer.writeReset(streamId, Http2Error.CANCEL);
      }
      // The client sends no WINDOW_UPDATE for the removed data, which it never receives.
      resumeBlockedStreams();
    }
    clearExpiries();
  }

  private void recordExpiry(int streamId, long expiryNanos) {
    if (expiryNanos != Response.NO_EXPIRY) {
      expiries.add(streamId);
      expiries.add(expiryNanos);
      earliestExpiryNanos = Math.min(earliestExpiryNanos, expiryNanos);
    }
  }

  private void clearExpiries() {
    expiries.clear();
    earliestExpiryNanos = Response.NO_EXPIRY;
  }

  /** Returns whether the whole body has been sent. */
  private boolean sendBody(S stream) {
    while (stream.sentByteCount < stream.outgoingBody.length) {
      long window = Math.min(connectionWindow, initialStreamWindow + stream.windowDelta);
      if (window <= 0) {
        return false;
      }
      int unsentCount = stream.outgoingBody.length - stream.sentByteCount;
      int length = (int) Math.min(window, Math.min(unsentCount, DEFAULT_MAX_FRAME_SIZE));
      writer.writeData(stream.id, stream.outgoingBody, stream.sentByteCount, length);
      recordExpiry(stream.id, stream.expiryNanos);
      stream.sentByteCount += length;
      stream.windowDelta -= length;
      connectionWindow -= length;
    }
    sentMessageCount++;
    if (closesAfterSending) {
      streamsById.remove(stream.id);
    }
    return true;
  }
}
