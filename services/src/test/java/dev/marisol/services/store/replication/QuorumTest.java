package dev.marisol.services.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.protocol.IncarnationVector;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QuorumTest {
  private static final List<Long> IDS = List.of(10L, 11L, 12L, 13L, 14L);

  private final Quorum quorum = new Quorum(2);

  @ParameterizedTest
  @ValueSource(longs = {21, IncarnationVector.NONE})
  void needsTwoSendersThatAcceptEachOther(long acceptedId) {
    assertThat(quorum.addSender(new IncarnationVector(1, IDS))).isEmpty();
    assertThat(quorum.addSender(new IncarnationVector(2, List.of(10L, acceptedId, 12L, 13L, 14L))))
        .isEmpty();
    assertThat(quorum.addSender(new IncarnationVector(3, IDS))).contains(List.of(3, 1));
  }

  @Test
  void countsRepeatedSenderOnce() {
    assertThat(quorum.addSender(new IncarnationVector(1, IDS))).isEmpty();
    assertThat(quorum.addSender(new IncarnationVector(1, IDS))).isEmpty();
  }
}
