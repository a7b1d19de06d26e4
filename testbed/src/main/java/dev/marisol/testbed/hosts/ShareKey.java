package dev.marisol.testbed.hosts;

import static java.util.Objects.requireNonNull;

/**
 * Identifies data that one host fetches from another to check a run.
 *
 * @param reporter the host that checks the run
 * @param shedLatencyFromNanos the parameter of {@link Kind#SUMMARIES}, and otherwise 0
 */
record ShareKey(Kind kind, int runIndex, long runId, int reporter, long shedLatencyFromNanos) {
  ShareKey {
    requireNonNull(kind, "kind");
  }

  ShareKey withKind(Kind newKind, long newShedLatencyFromNanos) {
    return new ShareKey(newKind, runIndex, runId, reporter, newShedLatencyFromNanos);
  }

  enum Kind {
    /** The event logs of one host. */
    OWN_LOGS,
    /** The event logs that the reporter has collected. */
    ALL_LOGS,
    /** The summaries of one host's rider histories, given {@link #ALL_LOGS}. */
    SUMMARIES,
    /** One byte: the exit status of a report that the reporter writes during the next start. */
    EXIT_STATUS,
    /** What one host gives to {@link NetworkHostGroup#gatherBytes}, during the run. */
    GATHERED
  }
}
