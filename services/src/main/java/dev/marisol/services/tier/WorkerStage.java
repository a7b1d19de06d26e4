package dev.marisol.services.tier;

import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.CostModel;
import dev.marisol.services.settings.Operation;
import dev.marisol.services.tier.AdmissionPolicy.Ticket;
import dev.marisol.services.tier.JobQueue.Job;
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

  /** Work that holds a worker, and for which no caller waits. */
  private enum UnansweredWork implements Work {
    REFUSAL;

    @Override
    public void onServed() {}

    @Override
    public void onRefused(Refusal refusal) {}
  }

  /** Measures the service time of {@code refusedWork}, whose caller has its answer. */
  private record ProbeWork(Work refusedWork) implements Work {
    @Override
    public void onWorkerAcquired() {
      refusedWork.onWorkerAcquired();
    }

    @Override
    public void onWorkerReleased(long serviceNanos) {
      refusedWork.onWorkerReleased(serviceNanos);
    }

    @Override
    public void onServed() {}

    @Override
    public void onRefused(Refusal refusal) {}
  }

  /**
   * An overhead job keeps the {@code ticket} of its worker's last query, so that admission measures
   * the capacity that is left for queries.
   */
  private record RunningJob(
      Job job, boolean isOverhead, Ticket ticket, long startNanos, long endNanos) {}

  private final EventLoop loop;
  private final WorkerClock clock;
  private final RandomGenerator random;
  private AdmissionPolicy admission;
  private DeadlinePolicy deadlines;
  private final Metrics metrics;
  private final int workerCount;
  private final double meanServiceNanos;
  private final long queueTimeoutNanos;
  private final CostModel costs;
  private final JobQueue queue;

  /** Polls, measurements and refusals that have a cost. They go before {@link #queue}. */
  private final ArrayDeque<Job> overheadQueue = new ArrayDeque<>();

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
    this.queue = new JobQueue(loop);
    this.clock = clock;
    this.random = random;
    this.admission = admission;
    this.deadlines = deadlines;
    this.metrics = metrics;
    this.costs = settings.costs();
    this.workerCount =
        (int) Math.max(1, Math.round(settings.capacity() * settings.serviceTimeNanos() / 1e9));
    this.meanServiceNanos = 1e9 * workerCount / settings.capacity();
    this.queueTimeoutNanos = settings.queueTimeoutNanos();
  }

  @Override
  public void setSlowdown(double factor) {
    slowdownFactor = factor;
  }

  /**
   * Replaces the policies. Queued work keeps its position, and expires under {@code newDeadlines}.
   */
  public void setPolicies(AdmissionPolicy newAdmission, DeadlinePolicy newDeadlines) {
    admission = newAdmission;
    deadlines = newDeadlines;
    RefusalQueue<Work> expiredWork = new RefusalQueue<>(loop, work -> work.onRefused(Refusal.SHED));
    long nowNanos = loop.nanoTime();
    while (!queue.isEmpty() && deadlines.isExpired(queue.element().context(), nowNanos)) {
      Job job = dequeueJob();
      recordExpiry(job);
      expiredWork.add(job.work());
    }
  }

  @Override
  public void submit(Message request, RequestContext context, Work work) {
    finishDueJobs();
    metrics.increment(Metric.REQUESTS);
    if (deadlines.isExpired(context, loop.nanoTime())) {
      refuseWork(work, context, Metric.EXPIRED);
      return;
    }
    Ticket ticket = admission.tryAdmit(request, context);
    if (ticket != null) {
      double cost = costs.getCost(request instanceof BookSeat ? Operation.BOOKING : Operation.READ);
      enqueueJob(
          new Job(
              ticket.isProbe() ? new ProbeWork(work) : work,
              context,
              ticket,
              cost,
              clock.nanoTime()));
    }
    if (ticket == null || ticket.isProbe()) {
      refuseWork(work, context, Metric.SHED);
    }
  }

  @Override
  public void shedWork(RequestContext context, Work work) {
    finishDueJobs();
    metrics.increment(Metric.REQUESTS);
    refuseWork(work, context, Metric.SHED);
  }

  @Override
  public void submitOverhead(Operation operation, RequestContext context, Work work) {
    double cost = costs.getCost(operation);
    if (cost == 0) {
      work.onServed();
      return;
    }
    finishDueJobs();
    if (context.priority().equals(Priority.BACKGROUND) && runningJobs.size() >= workerCount) {
      work.onRefused(Refusal.SHED);
    } else {
      enqueueOverhead(work, context, cost);
    }
  }

  @Override
  public Responder trackDownstream(RequestContext context, Responder responder) {
    return admission.trackDownstream(context, responder);
  }

  @Override
  public boolean isExpired(RequestContext context) {
    return deadlines.isExpired(context, loop.nanoTime());
  }

  @Override
  public void evictQueuedWork() {
    for (int remaining = queue.size(); remaining > 0; remaining--) {
      Job job = dequeueJob();
      job.ticket().onIgnore();
      job.work().onRefused(Refusal.UNAVAILABLE);
    }
  }

  private void refuseWork(Work work, RequestContext context, Metric counter) {
    metrics.increment(counter);
    double cost = costs.getCost(Operation.REFUSAL);
    if (cost > 0) {
      enqueueOverhead(UnansweredWork.REFUSAL, context, cost);
    }
    work.onRefused(Refusal.SHED);
  }

  private void enqueueOverhead(Work work, RequestContext context, double cost) {
    Job job = new Job(work, context, Ticket.UNTRACKED, cost, clock.nanoTime());
    if (runningJobs.size() < workerCount) {
      occupyWorker(job, /* isOverhead= */ true, Ticket.UNTRACKED, job.arrivalNanos());
      finishDueJobs();
      return;
    }
    overheadQueue.add(job);
    if (overheadQueue.size() > MAX_QUEUE_LENGTH) {
      overheadQueue.remove().work().onRefused(Refusal.SHED);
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

  private void recordExpiry(Job job) {
    metrics.increment(Metric.EXPIRED);
    job.ticket().onDrop();
  }

  private void expireJob(Job job) {
    recordExpiry(job);
    job.work().onRefused(Refusal.SHED);
  }

  private void startJob(Job job, long startNanos) {
    metrics.increment(Metric.IN_SERVICE);
    occupyWorker(job, /* isOverhead= */ false, job.ticket(), startNanos);
    job.ticket().onStart();
  }

  private void occupyWorker(Job job, boolean isOverhead, Ticket ticket, long startNanos) {
    long serviceNanos =
        Math.round(
            meanServiceNanos
                * slowdownFactor
                * job.cost()
                * costs.distribution().drawMultiple(random));
    runningJobs.add(new RunningJob(job, isOverhead, ticket, startNanos, startNanos + serviceNanos));
    job.work().onWorkerAcquired();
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
    clock.stopAt(running.endNanos());
    if (job.work().isMetered()) {
      metrics.add(Metric.BUSY_NANOS, (running.endNanos() - running.startNanos()) / workerCount);
    }
    if (!running.isOverhead()) {
      metrics.add(Metric.IN_SERVICE, -1);
      metrics.increment(Metric.SERVED);
      metrics.add(Metric.QUEUE_DELAY_NANOS, running.startNanos() - job.arrivalNanos());
      if (loop.nanoTime() > job.context().deadline().getExpiryNanos()
          || job.work() instanceof ProbeWork) {
        metrics.increment(Metric.WASTED);
      }
    }
    if (!tryStartOverhead(running)) {
      running.ticket().onSuccess();
      while (runningJobs.size() < workerCount && !queue.isEmpty()) {
        Job next = dequeueJob();
        if (isExpired(next, running.endNanos())) {
          expireJob(next);
        } else {
          startJob(next, running.endNanos());
        }
      }
    }
    job.work().onWorkerReleased(running.endNanos() - running.startNanos());
    job.work().onServed();
  }

  private boolean tryStartOverhead(RunningJob finished) {
    while (!overheadQueue.isEmpty()) {
      Job next = overheadQueue.remove();
      if (!isExpired(next, finished.endNanos())) {
        occupyWorker(next, /* isOverhead= */ true, finished.ticket(), finished.endNanos());
        return true;
      }
      next.work().onRefused(Refusal.SHED);
    }
    return false;
  }

  private boolean isExpired(Job job, long startNanos) {
    return startNanos - job.arrivalNanos() > queueTimeoutNanos || isExpired(job.context());
  }
}
