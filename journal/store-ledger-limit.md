# A replica died when its bookings filled the heap

Found by a model tester. A replica exited with `OutOfMemoryError` at 17.9 million bookings, 1,796 MiB on disk.

**Cause.** Nothing bounded the ledger, and the heap was 2 GiB.

**Fix.** The leader refuses a booking that would add to a ledger of 2 GiB in memory, or of half the heap if that is less. Reads, repeats
and conflicts are answered as before. The limit applies before the log and not in the state machine, so every replica and release replays a log
alike. The reply is a shed, since callers take any other refusal for a reason to move leadership. A replica's maximum heap is now 4,200 MiB,
which also reopens the largest ledger that 0.3.0 could write.

**Test.** `StoreSpaceTest.fullLedgerRefusesOnlyNewBookings`.

**Cost.** One more uncontended lock per booking, not measured.

A model tester reached the limit after 1.96 million bookings, with 8,192 seats and 20 million keys, where the manual said 18 million. The limit was right: the manual
omitted the seat map of each booked key, and now states it.
