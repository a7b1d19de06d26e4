package dev.marisol.testbed.simulation;

import dev.marisol.runtime.Frame;
import dev.marisol.services.protocol.Refusal;

/**
 * Charges one event loop for the requests that wait in it while many others arrive. The collector
 * copies such a request, and it leaves the processor's caches.
 *
 * <p>The loop's requests are divided into generations, each of which would fill the young
 * generation of the real node. A request pays {@link Work#BACKLOGGED_REQUEST} if it is still open
 * when its generation ends. So the share that pays is the number of open requests over the size of
 * a generation, and at most 1. See journal/backlog-cost.md.
 */
final class BacklogMeter {
  private final CpuMeter meter;
  private final long requestsPerGeneration;
  private long generation;
  private long generationRequestCount;

  BacklogMeter(CpuMeter meter) {
    this.meter = meter;
    requestsPerGeneration = meter.getRequestsPerGeneration();
  }

  /** The requests of one accepted connection, whose call ids ascend. */
  final class ConnectionRequests {
    private long lastCallId;
    private long lastGeneration;

    /** The last call id of the generations before {@link #lastGeneration}. */
    private long lastOldCallId;

    void recordFrame(Frame frame) {
      if (frame instanceof Frame.Request request) {
        if (++generationRequestCount > requestsPerGeneration) {
          generationRequestCount = 1;
          generation++;
        }
        updateGeneration();
        lastCallId = Math.max(lastCallId, request.callId());
      } else if (frame instanceof Frame.Reply reply) {
        updateGeneration();
        if (reply.callId() <= lastOldCallId) {
          meter.chargeWork(Work.BACKLOGGED_REQUEST);
        } else if (reply.callId() == lastCallId && reply.message() == Refusal.LOCAL_SHED) {
          // A request that is shed on arrival allocates too little to displace another.
          generationRequestCount--;
        }
      }
    }

    private void updateGeneration() {
      if (lastGeneration != generation) {
        lastGeneration = generation;
        lastOldCallId = lastCallId;
      }
    }
  }
}
