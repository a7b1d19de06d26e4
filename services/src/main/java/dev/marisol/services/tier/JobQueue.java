package dev.marisol.services.tier;

import static java.util.Objects.requireNonNull;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.rpc.RpcResponder;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.tier.AdmissionPolicy.Ticket;
import dev.marisol.services.tier.ServiceStage.RestorableWork;
import dev.marisol.services.tier.ServiceStage.Work;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The FIFO queue of a {@link WorkerStage}. A collapse keeps up to a million jobs for seconds, and
 * the collector would copy the nine objects of each. So behind the first {@link #MAX_PLAIN_COUNT},
 * a read is kept as primitive values in a reused chunk. See journal/store-at-a-million-requests.md.
 */
final class JobQueue {
  static final int MAX_PLAIN_COUNT = 1024;

  private static final int CHUNK_SIZE = 4096;

  // The offsets of a job's values, which follow those of its StoredRequest.
  private static final int COST = StoredRequest.VALUE_COUNT;
  private static final int ARRIVAL = COST + 1;
  private static final int WORK_STATE = COST + 2;
  private static final int CALL_ID = COST + 3;
  private static final int RECEIVE_TIME = COST + 4;
  private static final int CLOCK_OFFSET = COST + 5;
  private static final int VALUE_COUNT = COST + 6;

  /** {@code cost} is in mean service times. */
  record Job(Work work, RequestContext context, Ticket ticket, double cost, long arrivalNanos) {}

  private static final class Chunk {
    final long[] values = new long[VALUE_COUNT * CHUNK_SIZE];

    /** Each is a whole {@link Job}, or the {@link Ticket} of one whose other parts are values. */
    final @Nullable Object[] heads = new Object[CHUNK_SIZE];

    final RestorableWork.Factory[] factories = new RestorableWork.Factory[CHUNK_SIZE];
    final RpcResponder.ReplyChannel[] channels = new RpcResponder.ReplyChannel[CHUNK_SIZE];
    int firstSlot;
    int endSlot;
  }

  private final NanoClock clock;
  private final StoredRequest converter = new StoredRequest() {};
  private final ArrayDeque<Job> plainJobs = new ArrayDeque<>();
  private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();
  private @Nullable Chunk spareChunk;
  private int size;

  /** {@code clock} is that of the jobs' deadlines. */
  JobQueue(NanoClock clock) {
    this.clock = clock;
  }

  int size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  void add(Job job) {
    size++;
    if (chunks.isEmpty() && plainJobs.size() < MAX_PLAIN_COUNT) {
      plainJobs.add(job);
      return;
    }
    if (chunks.isEmpty() || chunks.getLast().endSlot == CHUNK_SIZE) {
      chunks.add(spareChunk == null ? new Chunk() : spareChunk);
      spareChunk = null;
    }
    Chunk chunk = chunks.getLast();
    storeJob(job, chunk, chunk.endSlot++);
  }

  /** Returns the oldest job, which must exist. */
  Job element() {
    if (plainJobs.isEmpty()) {
      Chunk chunk = chunks.element();
      plainJobs.add(takeJob(chunk, chunk.firstSlot++));
      if (chunk.firstSlot == chunk.endSlot) {
        chunk.firstSlot = 0;
        chunk.endSlot = 0;
        spareChunk = chunks.remove();
      }
    }
    return plainJobs.element();
  }

  Job remove() {
    Job job = element();
    plainJobs.remove();
    size--;
    return job;
  }

  private void storeJob(Job job, Chunk chunk, int slot) {
    if (!(job.work() instanceof RestorableWork work
        && work.getRequest() instanceof ReadAvailability
        && work.getResponder() instanceof RpcResponder responder)) {
      chunk.heads[slot] = job;
      return;
    }
    long[] values = chunk.values;
    int start = VALUE_COUNT * slot;
    converter.storeRequest(work.getRequest(), job.context());
    converter.moveTo(values, start);
    values[start + COST] = Double.doubleToRawLongBits(job.cost());
    values[start + ARRIVAL] = job.arrivalNanos();
    values[start + WORK_STATE] = work.getState();
    values[start + CALL_ID] = responder.callId();
    values[start + RECEIVE_TIME] = responder.receivedAtNanos();
    values[start + CLOCK_OFFSET] = responder.clockOffsetNanos();
    chunk.heads[slot] = job.ticket();
    chunk.factories[slot] = work.getFactory();
    chunk.channels[slot] = responder.channel();
  }

  private Job takeJob(Chunk chunk, int slot) {
    Object head = requireNonNull(chunk.heads[slot]);
    chunk.heads[slot] = null;
    if (head instanceof Job job) {
      return job;
    }
    long[] values = chunk.values;
    int start = VALUE_COUNT * slot;
    converter.copyFrom(values, start, null);
    RequestContext context = converter.loadContext(clock);
    RpcResponder responder =
        new RpcResponder(
            chunk.channels[slot],
            values[start + CALL_ID],
            values[start + RECEIVE_TIME],
            values[start + CLOCK_OFFSET]);
    return new Job(
        chunk.factories[slot].restoreWork(
            converter.loadRequest(), context, responder, values[start + WORK_STATE]),
        context,
        (Ticket) head,
        Double.longBitsToDouble(values[start + COST]),
        values[start + ARRIVAL]);
  }
}
