package dev.marisol.node.http;

import dev.marisol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Reads a server's HTTP/2 connections in round-robin order once too many are ready. An answer takes
 * several iterations, so none would be in time if each read thousands of sockets. Confined to the
 * server's loop. See journal/many-http2-connections.md.
 */
final class ReadScheduler {
  private static final int MAX_READS_PER_POLL = 128;

  private final EventLoop loop;
  private final Queue<Runnable> resumptions = new ArrayDeque<>();

  ReadScheduler(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns whether a connection that has just been read must let the others go first. */
  boolean isSaturated() {
    return !resumptions.isEmpty() || loop.getSocketReadCount() > MAX_READS_PER_POLL;
  }

  /** Runs {@code resumption} when its connection may be read again. */
  void addResumption(Runnable resumption) {
    if (resumptions.isEmpty()) {
      loop.execute(this::resumeConnections);
    }
    resumptions.add(resumption);
  }

  private void resumeConnections() {
    for (int count = 0; count < MAX_READS_PER_POLL && !resumptions.isEmpty(); count++) {
      resumptions.remove().run();
    }
    if (!resumptions.isEmpty()) {
      loop.executeAfterPoll(this::resumeConnections);
    }
  }
}
