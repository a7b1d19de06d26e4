package dev.marisol.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.Frame;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ClientStreamsTest {
  @Test
  void agreesWithASortedMapWhileItWrapsAndGrows() {
    Random random = new Random(1);
    ClientStreams streams = new ClientStreams();
    TreeMap<Integer, Frame.Request> expected = new TreeMap<>();
    for (int step = 0; step < 100_000; step++) {
      var call = new Frame.Request(step, 7L * step, 0, 5, 0, false, new ReadAvailability(step));
      int newestId = streams.open(call);
      assertThat(streams.getStatusCode(newestId)).isZero();
      streams.setStatusCode(newestId, step);
      expected.put(newestId, call);

      int streamId =
          expected.size() > step / 20 ? expected.firstKey() : newestId + 4 - random.nextInt(9000);
      Frame.Request closed = expected.remove(streamId);
      assertThat(streams.findRequest(streamId)).isEqualTo(closed == null ? null : closed.message());
      if (closed != null) {
        assertThat(streams.getCallId(streamId)).isEqualTo(closed.callId());
        assertThat(streams.getStatusCode(streamId)).isEqualTo(closed.callId());
        assertThat(streams.getExpiryNanos(streamId)).isEqualTo(closed.sentAtNanos() + 5);
        streams.close(streamId);
      }
      assertThat(streams.size()).isEqualTo(expected.size());
      assertThat(expected.isEmpty() || streams.getOldestId() == expected.firstKey()).isTrue();
    }
    assertThat(streams.size()).isGreaterThan(4000);
  }
}
