package dev.marisol.services.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.store.disk.History;
import dev.marisol.services.store.disk.LogPosition;
import dev.marisol.services.store.disk.TermStart;
import dev.marisol.services.store.replication.ReplicationMessage.ProbeReply;
import java.util.List;
import java.util.Map;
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

  private static ProbeReply createState(
      List<TermStart> starts, LogPosition position, int coldStartTerm) {
    History history = new History(starts, position, new LogPosition(1, 1), 1, false, Map.of());
    return new ProbeReply(
        1,
        position.term(),
        history,
        false,
        position.term(),
        coldStartTerm,
        0,
        false,
        false,
        0,
        new MembershipView(List.of(), List.of(), List.of(), List.of()));
  }
}
