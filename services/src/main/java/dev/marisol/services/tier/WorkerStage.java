package dev.marisol.services.tier;

import dev.marisol.runtime.rpc.Responder;
import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.settings.ChainSettings;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.random.RandomGenerator;

/**
 * The stage of a tier with a capacity: a FIFO queue and a whole number of workers, each held for
 * one service time. A worker's next service begins when its last was due to end, and a late timer
 * completes all that is due, so the capacity holds even if the loop polls less often than a service
 * ends.
 */
public final class WorkerStage implements NodeStage {
  /** Past this length the oldest request, whose caller has long gone, is dropped. */
  static final int MAX_QUEUE_LENGTH = 1_000_000;

  private static final Work PROBE =
      new Work() {
        @Override
        public void onServed() {}

        @Override
        public void onRefused(Refusal refusal) {}
      };

  private record Job(
      Work work, RequestContext context, AdmissionPolicy.Ticket ticket, long arrivalNanos) {}

  private record RunningJob(Job job, long startNanos, long endNanos) {}

  private final EventLoop loop;
  private final WorkerClock clock;
  private final RandomGenerator random;
  private final AdmissionPolicy admission;
  private final DeadlinePolicy deadlines;
  private final Metrics metrics;
  private final int workerCount;
  private final double meanServiceNanos;
  private final long queueTimeoutNanos;
  private final ArrayDeque<Job> queue = new ArrayDeque<>();
  private final PriorityQueue<RunningJob> runningJobs =
      new PriorityQueue<>(Comparator.comparingLong(RunningJob::endNanos));
  private long timerNanos = Long.MAX_VALUE;
  private boolean isFinishing;
  private double slowdownFactor = 1;

  public WorkerStage(
      ChainSettings.Stage settings,
      EventLoop loop,
      WorkerClock clock,
      RandomGenerator random,
      AdmissionPolicy admission,
      DeadlinePolicy deadlines,
      Metrics metrics) {
    this.loop = loop;
    this.clock = clock;
    this.random = random;
    this.admission = admission;
    this.deadlines = deadlines;
    this.metrics = metrics;
    this.workerCount =
        (int) Math.max(1, Math.round(settings.capacity() * settings.serviceTimeNanos() / 1e9));
    this.meanServiceNanos = 1e9 * workerCount / settings.capacity();
    this.queueTimeoutNanos = settings.queueTimeoutNanos();
  }

  @Override
  public void setSlowdown(double factor) {
    slowdownFactor = factor;
  }

  @Override
  public void submit(Message request, RequestContext context, Work work) {
    metrics.increment(Metric.REQUESTS);
    finishDueJobs();
    if (deadlines.isExpired(context, loop.nanoTime())) {
      metrics.increment(Metric.EXPIRED);
      work.onRefused(Refusal.SHED);
      return;
    }
    AdmissionPolicy.Ticket ticket = admission.tryAdmit(request, context);
    if (ticket != null) {
      enqueueJob(new Job(ticket.isProbe() ? PROBE : work, context, ticket, clock.nanoTime()));
    }
    if (ticket == null || ticket.isProbe()) {
      metrics.increment(Metric.SHED);
      work.onRefused(Refusal.SHED);
    }
  }

  @Override public Responder trackDownstream(Responder responder) { return admission.trackDownstream(responder); }

@Override public void evictQueuedWork() {
    for (int remaining = queue.size(); remaining > 0; remaining--) {
      Job job = dequeueJob();
      job.ticket().onIgnore();
      job.work().onRefused(Refusal.UNAVAILABLE);
    }
  }

  private void enqueueJob(Job job) {
    if (runningJobs.size() < workerCount && queue.isEmpty()) {
      startJob(job, job.arrivalNanos());
      finishDueJobs();
      return;
    }
    queue.add(job);
    metrics.increment(Metric.QUEUE_LENGTH);
    if (queue.size() > MAX_QUEUE_LENGTH) {
      expireJob(dequeueJob());
    }
  }

  private Job dequeueJob() {
    metrics.add(Metric.QUEUE_LENGTH, -1);
    return queue.remove();
  }

  private void expireJob(Job job) {
    metrics.increment(Metric.EXPIRED);
    job.ticket().onDrop();
    job.work().onRefused(Refusal.SHED);
  }

  private void startJob(Job job, long startNanos) {
    long serviceNanos = Math.round(meanServiceNanos * slowdownFactor * (0.5 + random.nextDouble()));
    runningJobs.add(new RunningJob(job, startNanos, startNanos + serviceNanos));
    job.ticket().onStart();
  }

  /** Completes the services that have ended, in order, and waits for the next. */
  private void finishDueJobs() {
    // A callback that submits work re-enters here; the outer loop continues for it.
    if (isFinishing) {
      return;
    }
    isFinishing = true;
    long dueNanos = clock.catchUp();
    while (!runningJobs.isEmpty() && runningJobs.element().endNanos() <= dueNanos) {
      finishJob(runningJobs.remove());
    }
    isFinishing = false;
    long nextEndNanos = runningJobs.isEmpty() ? Long.MAX_VALUE : runningJobs.element().endNanos();
    clock.stopAt(nextEndNanos);
    if (nextEndNanos < timerNanos) {
      timerNanos = nextEndNanos;
      loop.schedule(
          nextEndNanos - dueNanos,
          () -> {
            timerNanos = timerNanos == nextEndNanos ? Long.MAX_VALUE : timerNanos;
            finishDueJobs();
          });
    }
  }

  private void finishJob(RunningJob running) {
    Job job = running.job();
    long nowNanos = loop.nanoTime();
    clock.stopAt(running.endNanos());
    metrics.increment(Metric.SERVED);
    metrics.add(Metric.BUSY_NANOS, (running.endNanos() - running.startNanos()) / workerCount);
    metrics.add(Metric.QUEUE_DELAY_NANOS, running.startNanos() - job.arrivalNanos());
    if (nowNanos > job.context().deadline().getExpiryNanos() || job.work() == PROBE) {
      metrics.increment(Metric.WASTED);
    }
    job.ticket().onSuccess();
    while (runningJobs.size() < workerCount && !queue.isEmpty()) {
      Job next = dequeueJob();
      if (running.endNanos() - next.arrivalNanos() > queueTimeoutNanos
          || deadlines.isExpired(next.context(), nowNanos)) {
        expireJob(next);
      } else {
        startJob(next, running.endNanos());
      }
    }
    job.work().onServed();
  }
}
