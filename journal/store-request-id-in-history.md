# A ledger seemed to be ahead of its own log

Found by a model tester, from the code. A replica could tell a starting one that its log lacked its last booking.

**Cause.** The log entry in memory has a request id and the saved booking has none, so the two requests were unequal.

**Fix.** The comparison ignores the request id.

**Test.** `DataDirectoryTest.matchesLedgerWithEntryThatHasRequestId`.

**Cost.** Not measured.
