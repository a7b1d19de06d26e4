package dev.marisol.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class RoundRobinCallerTest implements ReplyHandler {
  private final List<Integer> calledIndexes = new ArrayList<>();
  private long roundIndex;
  private final Caller caller =
      RoundRobinCaller.combineConnections(
          List.of(createConnection(0), createConnection(1)), () -> roundIndex);

  @Test
  void sendsTheCallsOfOneRoundOverOneConnection() {
    sendRound(3);
    sendRound(2);
    assertThat(calledIndexes).containsExactly(1, 1, 1, 0, 0);
  }

  @Test
  void staysEvenIfLongAndShortRoundsAlternate() {
    for (int index = 0; index < 100; index++) {
      sendRound(9);
      sendRound(1);
    }
    assertThat(Collections.frequency(calledIndexes, 0)).isBetween(491, 509);
  }

  @Test
  void dividesABacklog() {
    sendRound(1024);
    assertThat(Collections.frequency(calledIndexes, 0)).isEqualTo(512);
  }

  @Override
  public void onReply(Message reply) {}

  @Override
  public void onFailure(CallFailure failure) {}

  private Caller createConnection(int index) {
    return (request, context, timeoutNanos, handler) -> calledIndexes.add(index);
  }

  private void sendRound(int callCount) {
    roundIndex++;
    for (int index = 0; index < callCount; index++) {
      caller.call(new ReadAvailability(7), RequestContext.DEFAULT, 1, this);
    }
  }
}
