package dev.marisol.services.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.tier.Metrics;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadCoalescerTest {
  private final List<Responder> calls = new ArrayList<>();
  private final List<Integer> observedKeys = new ArrayList<>();
  private final List<Message> replies = new ArrayList<>();
  private final ReadCoalescer coalescer =
      new ReadCoalescer(
          (request, context, responder) -> calls.add(responder),
          (key, reply) -> observedKeys.add(key),
          new Metrics());

  @Test
  void concurrentReadsOfOneKeyShareOneCallUntilItEnds() {
    for (int startMillis = 0; startMillis < 3; startMillis++) {
      sendRead(7, startMillis, 1000, /* isRetry= */ false);
    }
    sendRead(8, 3, 1000, /* isRetry= */ false);
    calls.get(0).reply(Refusal.SHED);
    sendRead(7, 4, 1000, /* isRetry= */ false);

    assertThat(calls).hasSize(3);
    assertThat(observedKeys).containsExactly(7);
    assertThat(replies).containsExactly(Refusal.SHED, Refusal.SHED, Refusal.SHED);
  }

  @ParameterizedTest
  @CsvSource({
    "the call has a much shorter timeout, 10, false, 0, 1000",
    "the call may end after the deadline of the read, 1000, false, 0, 100",
    "the call has used much of its time, 1000, false, 300, 1000",
    "the call needs retry credit, 1000, true, 0, 1000"
  })
  void readGetsItsOwnCallIf(
      String description,
      int callTimeoutMillis,
      boolean isCallRetry,
      int startMillis,
      int timeoutMillis) {
    sendRead(7, 0, callTimeoutMillis, isCallRetry);
    sendRead(7, startMillis, timeoutMillis, /* isRetry= */ false);
    calls.get(0).reply(Refusal.SHED);
    sendRead(7, startMillis, timeoutMillis, /* isRetry= */ false);

    assertThat(calls).as(description).hasSize(2);
    assertThat(replies).hasSize(1);
  }

  private void sendRead(int key, int startMillis, int timeoutMillis, boolean isRetry) {
    Deadline deadline =
        Deadline.of(
            () -> 0, MILLISECONDS.toNanos(startMillis), MILLISECONDS.toNanos(timeoutMillis));
    RequestContext context = new RequestContext(deadline, Priority.NORMAL, isRetry);
    if (!coalescer.tryJoinCall(key, context, replies::add)) {
      coalescer.startCall(new ReadAvailability(key), context, replies::add);
    }
  }
}
