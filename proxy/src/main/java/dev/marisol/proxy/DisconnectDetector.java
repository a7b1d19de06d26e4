package dev.marisol.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import java.util.function.BooleanSupplier;

/**
 * Finds out whether an HTTP/1.x client that has sent a FIN has left, or has only closed its output.
 * The two differ once they get data, which the first answers with a reset that closes the channel.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each task checks whether it is still needed.
final class DisconnectDetector {
  /** The reset takes a round trip, so the delay between probes grows by this factor. */
  private static final int PROBE_BACKOFF_FACTOR = 3;

  /** A response without a length that pauses for this long after a FIN awaits an event. */
  private static final long STREAM_PAUSE_MILLIS = 50;

  /** One with a length loses no event to a client that has left, and may pause for longer. */
  private static final long DOWNLOAD_PAUSE_MILLIS = 3000;

  private final Channel channel;
  private final Http1Writer<?> writer;

  DisconnectDetector(Channel channel, Http1Writer<?> writer) {
    this.channel = channel;
    this.writer = writer;
  }

  /**
   * Sends the first bytes of the status line early, one at a time, while {@code awaitsHead} holds.
   * Epoll reports a reset at once, and on NIO it fails the next of these writes.
   */
  void probeClient(BooleanSupplier awaitsHead) {
    sendProbe(awaitsHead, /* nextDelayMillis= */ 1);
  }

  private void sendProbe(BooleanSupplier awaitsHead, long nextDelayMillis) {
    if (awaitsHead.getAsBoolean() && writer.trySendPrefixByte()) {
      channel
          .eventLoop()
          .schedule(
              () -> sendProbe(awaitsHead, PROBE_BACKOFF_FACTOR * nextDelayMillis),
              nextDelayMillis,
              MILLISECONDS);
    }
  }

  /**
   * Runs {@code onPause} if nothing is written for a while. A response that has begun can have no
   * probe, but while it moves, its own writes show whether the client has left.
   */
  void watchResponse(boolean hasLength, Runnable onPause) {
    int contentCount = writer.getContentCount();
    channel
        .eventLoop()
        .schedule(
            () -> {
              if (writer.getContentCount() == contentCount && !Transport.hasUnsentBytes(channel)) {
                onPause.run();
              }
            },
            hasLength ? DOWNLOAD_PAUSE_MILLIS : STREAM_PAUSE_MILLIS,
            MILLISECONDS);
  }
}
