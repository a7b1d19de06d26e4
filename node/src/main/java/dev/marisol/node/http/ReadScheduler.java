package dev.marisol.node.http;

import dev.marisol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Gives a server's connections their turns in round-robin order once too many are ready. An answer
 * takes several iterations, so none would be in time if each served thousands of sockets. An HTTP/2
 * connection waits for its turn to be read, and an HTTP/1.1 one to have its read executed. Confined
 * to the server's loop. See journal/many-http2-connections.md and journal/http1-cost.md.
 */
final class ReadScheduler {
  private static final int MAX_READS_PER_POLL = 128;

  private final EventLoop loop;
  private final Queue<Resumption> resumptions = new ArrayDeque<>();

  private record Resumption(Runnable task, long addedNanos) {}

  ReadScheduler(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns whether a connection that has just been read must let the others go first. */
  boolean isSaturated() {
    return !resumptions.isEmpty() || loop.getSocketReadCount() > MAX_READS_PER_POLL;
  }

  /** Runs {@code resumption} at the turn of its connection. */
  void addResumption(Runnable resumption) {
    if (resumptions.isEmpty()) {
      loop.execute(this::resumeConnections);
    }
    resumptions.add(new Resumption(resumption, loop.nanoTime()));
  }

  /** Returns for how long the next connection has waited, or 0 if none waits. */
  long getWaitNanos() {
    return resumptions.isEmpty() ? 0 : loop.nanoTime() - resumptions.element().addedNanos();
  }

  private void resumeConnections() {
    for (int count = 0; count < MAX_READS_PER_POLL && !resumptions.isEmpty(); count++) {
      resumptions.remove().task().run();
    }
    if (!resumptions.isEmpty()) {
      loop.executeAfterPoll(this::resumeConnections);
    }
  }
}
