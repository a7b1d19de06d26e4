package dev.marisol.services.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.protocol.IncarnationVector;
import dev.marisol.services.store.disk.Generations;
import dev.marisol.services.store.disk.History;
import dev.marisol.services.store.disk.LogPosition;
import dev.marisol.services.store.disk.TermStart;
import dev.marisol.services.store.replication.ReplicationMessage.ProbeReply;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryComparisonTest {
  /**
   * Only a closed gate reports a conflict, so a dispute after it has opened would be a silent hang.
   */
  @ParameterizedTest
  @CsvSource({"-1, false", "1, true"})
  void disputesLaterTermOnlyUntilItsGateHasOpened(int coldStartTerm, boolean isDecided) {
    TermStart first = new TermStart(1, 1, -1);
    List<ProbeReply> states =
        List.of(
            createState(
                List.of(first, new TermStart(2, 2, -2)), new LogPosition(2, 2), coldStartTerm),
            createState(List.of(first), new LogPosition(1, 2), -1),
            createState(List.of(first), new LogPosition(1, 1), -1));
    assertThat(new HistoryComparison(states, 2).isDecided()).isEqualTo(isDecided);
  }

  /** Replica 2 accepts {@code acceptedId} as replica 1, whose own id is 11. */
  @ParameterizedTest
  @CsvSource({"11, true", "21, false"})
  void witnessesMustAcceptEachOther(long acceptedId, boolean isSufficient) {
    List<Long> ids = List.of(10L, 11L, 12L, 13L, 14L);
    List<ProbeReply> states =
        Stream.of(
                new IncarnationVector(1, ids),
                new IncarnationVector(2, List.of(10L, acceptedId, 12L, 13L, 14L)),
                new IncarnationVector(3, ids))
            .map(sender -> createState(sender, true, List.of(), LogPosition.EMPTY, 0))
            .toList();
    HistoryComparison comparison = new HistoryComparison(states, 3);
    assertThat(comparison.hasRecoveredMajority()).isEqualTo(isSufficient);
    assertThat(comparison.hasAgreeingMembers()).isEqualTo(isSufficient);
  }

  private static ProbeReply createState(
      List<TermStart> starts, LogPosition position, int coldStartTerm) {
    return createState(
        new IncarnationVector(0, List.of(1L)), false, starts, position, coldStartTerm);
  }

  private static ProbeReply createState(
      IncarnationVector sender,
      boolean isRecovered,
      List<TermStart> starts,
      LogPosition position,
      int coldStartTerm) {
    History history = new History(starts, position, new LogPosition(1, 1), 1, false, Map.of());
    return new ProbeReply(
        sender,
        position.term(),
        history,
        isRecovered,
        position.term(),
        coldStartTerm,
        0,
        false,
        false,
        0,
        Generations.ORIGINAL,
        new MembershipView(List.of(), List.of(), List.of(), List.of()));
  }
}
