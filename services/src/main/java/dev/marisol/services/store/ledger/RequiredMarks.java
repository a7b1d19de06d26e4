package dev.marisol.services.store.ledger;

import java.util.List;

/**
 * The marks that a replica's ledger must include before it serves. A hash can be compared only at
 * its own booking count, so a higher mark does not stand for a lower one.
 *
 * @param own the mark that the replica's host had stored when it started. If only this one is
 *     wrong, a replica on another host can serve
 * @param shared the marks that the hosts have reported since, which every replica must include
 */
public record RequiredMarks(HighWaterMark own, List<HighWaterMark> shared) {
  public static final RequiredMarks NONE = new RequiredMarks(HighWaterMark.NONE, List.of());

  public RequiredMarks {
    shared = List.copyOf(shared);
  }
}
