package dev.marisol.runtime.rpc;

import static dev.marisol.runtime.rpc.CallTable.NO_SLOT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.Frame;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CallTableTest {
  @Test
  void agreesWithAHashMapAndAListWhileOldCallsKeepTheirSlots() {
    SplittableRandom random = new SplittableRandom(1);
    CallTable table = new CallTable();
    Map<Long, ReplyHandler> expectedHandlers = new HashMap<>();
    List<Long> expectedIds = new ArrayList<>();
    long lastId = Frame.ONE_WAY;
    for (int step = 1; step < 20_000; step++) {
      table.reserveSlot();
      int index = Math.max(0, expectedIds.size() - random.nextInt(3));
      int previousSlot = index == 0 ? NO_SLOT : table.findSlot(expectedIds.get(index - 1));
      ReplyHandler handler = ReplyHandler.of(reply -> {}, failure -> {});
      long callId = table.insertCall(previousSlot, step, handler);
      assertThat(callId).isGreaterThan(lastId);
      assertThat(table.getExpiryNanos(table.findSlot(callId))).isEqualTo(step);
      lastId = callId;
      expectedHandlers.put(callId, handler);
      expectedIds.add(index, callId);
      for (int count = 0; count < 4; count++) {
        long removedId = callId - random.nextLong(1L << random.nextInt(16));
        int slot = table.findSlot(removedId);
        assertThat(slot == NO_SLOT ? null : table.removeCall(slot))
            .isSameAs(expectedHandlers.remove(removedId));
        expectedIds.remove(Long.valueOf(removedId));
      }
      assertThat(table.size()).isEqualTo(expectedIds.size());
      if (step % 100 == 0) {
        assertThat(listIds(table)).isEqualTo(expectedIds);
      }
    }
  }

  @Test
  void findsNoCallForAOneWayMessageOrAnIdFromBeforeItWasCleared() {
    CallTable table = new CallTable();
    ReplyHandler handler = ReplyHandler.of(reply -> {}, failure -> {});
    long oldId = table.insertCall(NO_SLOT, 0, handler);
    table.clear();
    table.insertCall(NO_SLOT, 0, handler);

    assertThat(table.findSlot(oldId)).isEqualTo(NO_SLOT);
    assertThat(table.findSlot(Frame.ONE_WAY)).isEqualTo(NO_SLOT);
  }

  private static List<Long> listIds(CallTable table) {
    List<Long> ids = new ArrayList<>();
    int previousSlot = NO_SLOT;
    for (int slot = table.getFirstSlot(); slot != NO_SLOT; slot = table.getNextSlot(slot)) {
      assertThat(table.getPreviousSlot(slot)).isEqualTo(previousSlot);
      ids.add(table.getCallId(slot));
      previousSlot = slot;
    }
    assertThat(table.getLastSlot()).isEqualTo(previousSlot);
    return ids;
  }
}
