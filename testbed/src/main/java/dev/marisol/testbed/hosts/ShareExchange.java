package dev.marisol.testbed.hosts;

import dev.marisol.runtime.EventLoop;
import dev.marisol.testbed.hosts.RunnerMessage.Chunk;
import dev.marisol.testbed.hosts.RunnerMessage.ChunkRequest;
import dev.marisol.testbed.hosts.RunnerMessage.Pending;
import dev.marisol.testbed.hosts.RunnerMessage.Refusal;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.apache.commons.lang3.exception.ExceptionUtils;

/**
 * Copies byte arrays between runners. One small chunk is in flight at a time, so that a transfer
 * survives a reset and delays no heartbeat for long. Confined to its event loop.
 */
final class ShareExchange {
  static final int CHUNK_BYTES = 128 << 10;
  static final int MAX_SHARE_BYTES = 1 << 30;

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);

  private final EventLoop loop;
  private final HostLinks<RunnerMessage> links;
  private final IntPredicate isLost;
  private Function<ShareKey, CompletableFuture<byte[]>> shares = key -> new CompletableFuture<>();
  private Map<ShareKey, byte[]> gatheredByKey = Map.of();

  ShareExchange(EventLoop loop, HostLinks<RunnerMessage> links, IntPredicate isLost) {
    this.loop = loop;
    this.links = links;
    this.isLost = isLost;
  }

  /** {@code newShares} must not block, and is asked again for each chunk. */
  void offerShares(Function<ShareKey, CompletableFuture<byte[]>> newShares) {
    shares = newShares;
  }

  /** Offers {@code bytes} beside the shares, in place of those of an earlier run. */
  void offerGatheredBytes(ShareKey key, byte[] bytes) {
    gatheredByKey = Map.of(key, bytes);
  }

  RunnerMessage serveChunk(ChunkRequest request) {
    byte[] gathered = gatheredByKey.get(request.key());
    if (gathered != null) {
      return createChunk(gathered, request.offset());
    }
    return shares
        .apply(request.key())
        .<RunnerMessage>thenApply(share -> createChunk(share, request.offset()))
        .exceptionally(failure -> new Refusal(ExceptionUtils.getRootCauseMessage(failure)))
        .getNow(new Pending());
  }

  private static Chunk createChunk(byte[] share, int offset) {
    int end = Math.min(share.length, offset + CHUNK_BYTES);
    return new Chunk(Arrays.copyOfRange(share, offset, end), end == share.length);
  }

  /** Completes with the share of {@code host}, or fails if that refuses or is lost. */
  CompletableFuture<byte[]> fetchShare(int host, ShareKey key) {
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    new Download(host, key, new ByteArrayOutputStream(), result).requestChunk();
    return result;
  }

  private final class Download {
    private final int host;
    private final ShareKey key;
    private final ByteArrayOutputStream bytes;
    private final CompletableFuture<byte[]> result;

    Download(
        int host, ShareKey key, ByteArrayOutputStream bytes, CompletableFuture<byte[]> result) {
      this.host = host;
      this.key = key;
      this.bytes = bytes;
      this.result = result;
    }

    void requestChunk() {
      if (isLost.test(host)) {
        result.completeExceptionally(new IOException("it was lost"));
      } else {
        var unused =
            links
                .callHost(host, new ChunkRequest(key, bytes.size()), CALL_TIMEOUT)
                .thenAccept(this::handleReply);
      }
    }

    private void handleReply(Optional<RunnerMessage> reply) {
      RunnerMessage message = reply.orElseGet(Pending::new);
      if (message instanceof Refusal refusal) {
        result.completeExceptionally(new IOException(refusal.reason()));
      } else if (message instanceof Chunk chunk) {
        addChunk(chunk);
      } else {
        loop.schedule(POLL_INTERVAL.toNanos(), this::requestChunk);
      }
    }

    private void addChunk(Chunk chunk) {
      bytes.writeBytes(chunk.bytes());
      if (bytes.size() > MAX_SHARE_BYTES) {
        result.completeExceptionally(
            new IOException("it sent more than " + MAX_SHARE_BYTES + " bytes"));
      } else if (chunk.last()) {
        result.complete(bytes.toByteArray());
      } else {
        requestChunk();
      }
    }
  }
}
