package dev.marisol.services.store.replication;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** A bounded set of incarnations for each member, which evicts the oldest. */
final class RecentIncarnations {
  /** A replica that cannot write has a new incarnation every second. */
  private static final int MAX_COUNT_PER_MEMBER = 4096;

  private final Map<Member, Set<Long>> incarnationsByMember = new HashMap<>();

  /** Returns whether {@code incarnation} is new. */
  boolean addIncarnation(Member member, long incarnation) {
    Set<Long> incarnations =
        incarnationsByMember.computeIfAbsent(member, unused -> new LinkedHashSet<>());
    boolean isNew = incarnations.add(incarnation);
    if (incarnations.size() > MAX_COUNT_PER_MEMBER) {
      incarnations.remove(incarnations.iterator().next());
    }
    return isNew;
  }

  Stream<Incarnation> streamLatest(Member member, int maxCount) {
    Set<Long> ids = incarnationsByMember.getOrDefault(member, Set.of());
    return ids.stream()
        .skip(Math.max(0, ids.size() - maxCount))
        .map(id -> new Incarnation(member, id));
  }

  boolean hasIncarnation(Member member, long incarnation) {
    return incarnationsByMember.getOrDefault(member, Set.of()).contains(incarnation);
  }
}
