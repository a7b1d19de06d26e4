package dev.marisol.runtime.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CallTableTest {
  private static final ReplyHandler HANDLER = ReplyHandler.of(reply -> {}, failure -> {});

  @Test
  void agreesWithAHashMapWhileOldCallsCollideWithNewOnes() {
    SplittableRandom random = new SplittableRandom(1);
    CallTable table = new CallTable();
    Map<Long, PendingCall> expected = new HashMap<>();
    for (long callId = 1; callId < 20_000; callId++) {
      PendingCall call = new PendingCall(callId, 0, HANDLER);
      table.add(call);
      expected.put(callId, call);
      for (int count = 0; count < 4; count++) {
        long removedId = callId - random.nextLong(1L << random.nextInt(16));
        assertThat(table.contains(removedId)).isEqualTo(expected.containsKey(removedId));
        assertThat(table.remove(removedId)).isSameAs(expected.remove(removedId));
      }
      assertThat(table.size()).isEqualTo(expected.size());
    }
  }
}
