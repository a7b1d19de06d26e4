# A simulated phase that timed out printed a stack trace

Seen by a model tester, with a store that cannot finish the warm-up. The command printed every failure of a simulation as a crash.

**Fix.** A timeout is one line that names the phase.

**Test.** `ReportedResultTest.reportsAPhaseThatTimesOutWithoutAStackTrace`.

**Cost.** None known.
