# A missing or damaged event log passed

Found by a model tester. `check` exited 0 for a failed run after its event log was deleted, or after the line with `verify`'s result was
removed or had one bit flipped.

**Cause.** Runs were found only by their event logs, and those had no checksum.

**Fix.** Each line has a CRC-32C of the log so far, and the last is `log_closed`. One checksum at the end was rejected, because the
checker uses the unfinished log of a lost host. `notes.json` lists the planned runs, and each of those and each directory with a run's files
needs a log. A damaged header exits 3 instead of 2.

**Tests.** `DecoderFuzzTest.detectsBitFlipsAndEveryMissingLineInEventLog`, `IncompleteRecordTest`. `ValidityTest` opens a record of each release.

**Cost.** Event log version 4, with 17 more bytes a line. Speed was not measured. Earlier logs cannot be verified.

## Logs of 0.3.0 and earlier

`UnverifiedLogCheck` now rejects what contradicts the rest of the record: hosts that disagree on a fault, a fault that ends before it starts, a falling
count of store queries, and requests after the run's end. A missing result of `verify` shows by the `answered-ids.txt` that was written for it.

The rest cannot be detected. A changed digit of an exit status or of a fault's end gives exactly the files that another, true run writes. Likewise, two runs
with the same faults can leave hosts whose logs fit each other. Refusing these would refuse every earlier record.

**Tests.** `ValidityTest.rejectsContradictionInLogWithoutChecksums` and the two after it, `IncompleteRecordTest.exitsInvalidIfVerifyRanAndHasNoResult`, and as an
expected failure `rejectsPlausibleDamageOfLogWithoutChecksums`.
