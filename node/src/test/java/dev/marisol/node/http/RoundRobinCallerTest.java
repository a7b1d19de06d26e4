package dev.marisol.node.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoundRobinCallerTest {
  private final StringBuilder usedConnections = new StringBuilder();
  private long nowNanos;

  @ParameterizedTest
  @CsvSource({"0, 3, bbbaaabb", "10, 100, bbaabbaa", "20, 100, babababa", "0, 1, babababa"})
  void changesTheConnectionAfterABatch(int intervalMillis, int maxBatchSize, String expected) {
    Caller caller =
        RoundRobinCaller.combineConnections(
            List.of(createConnection('a'), createConnection('b')), () -> nowNanos, maxBatchSize);

    for (int index = 0; index < expected.length(); index++) {
      caller.call(
          new ReadAvailability(index),
          RequestContext.DEFAULT,
          1,
          ReplyHandler.of(reply -> {}, failure -> {}));
      nowNanos += MILLISECONDS.toNanos(intervalMillis);
    }

    assertThat(usedConnections).hasToString(expected);
  }

  private Caller createConnection(char name) {
    return (request, context, timeoutNanos, handler) -> usedConnections.append(name);
  }
}
