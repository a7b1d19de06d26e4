package dev.marisol.services.tier;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.NanoClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.runtime.rpc.RpcResponder;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.tier.AdmissionPolicy.Ticket;
import dev.marisol.services.tier.JobQueue.Job;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JobQueueTest {
  private static final NanoClock CLOCK = () -> 0;

  private record TestWork(Message getRequest, Responder getResponder, long getState)
      implements ServiceStage.RestorableWork {
    @Override
    public Factory getFactory() {
      return (request, context, responder, state) -> new TestWork(request, responder, state);
    }

    @Override
    public void onServed() {}

    @Override
    public void onRefused(Refusal refusal) {}
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void returnsEqualJobsInOrderAsItGrowsAndDrains(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    JobQueue queue = new JobQueue(CLOCK);
    ArrayDeque<Job> expectedJobs = new ArrayDeque<>();
    int restoredCount = 0;
    for (int step = 0; step < 120_000; step++) {
      if (expectedJobs.isEmpty() || random.nextInt(10) < (step / 20_000 % 2 == 0 ? 8 : 1)) {
        expectedJobs.add(drawJob(random));
        queue.add(expectedJobs.getLast());
      } else {
        Job expected = expectedJobs.remove();
        Job job = queue.remove();
        assertThat(listParts(job)).isEqualTo(listParts(expected));
        restoredCount += job.equals(expected) ? 0 : 1;
      }
      assertThat(queue.size()).isEqualTo(expectedJobs.size());
    }

    assertThat(restoredCount).isGreaterThan(10_000);
  }

  private static Job drawJob(SplittableRandom random) {
    int key = random.nextInt(1_000_000);
    Message request =
        random.nextInt(10) == 0 ? new BookSeat(key, "id", 1, 2) : new ReadAvailability(key);
    Responder responder =
        random.nextInt(10) == 0
            ? reply -> {}
            : new RpcResponder(
                new RpcResponder.ReplyChannel(null, () -> key),
                random.nextLong(),
                random.nextLong(),
                random.nextLong());
    RequestContext context =
        new RequestContext(
            Deadline.of(CLOCK, random.nextInt(), random.nextInt(1 << 30)),
            new Priority(random.nextInt(255)),
            random.nextBoolean());
    return new Job(
        new TestWork(request, responder, random.nextLong()),
        context,
        Ticket.UNTRACKED,
        random.nextDouble(),
        random.nextLong());
  }

  private static List<Object> listParts(Job job) {
    RequestContext context = job.context();
    return List.of(
        job.work(),
        context.deadline().getStartNanos(),
        context.deadline().getExpiryNanos(),
        context.priority(),
        context.isRetry(),
        job.ticket(),
        job.cost(),
        job.arrivalNanos());
  }
}
