# An unpaired surrogate failed only after the run

Seen by a model tester. YAML can spell one with an escape, but UTF-8 cannot encode it, so such a `name` exited 3 when the report was written.

**Fix.** Any text key refuses it, with exit status 2.

**Test.** `ReportedResultTest.refusesANameThatCannotBeWritten`.

**Cost.** None known.
