# A failed write loaded a second ledger

Found by a model tester, from the code. After a failed write, a replica loaded its whole directory again while it held the old ledger,
and did so every second. A large replica would have run out of memory because its disk was full.

**Fix.** The ledger in memory holds only committed bookings, so it stays. Only `raft.log` is read again, and `bookings.log` resumes from its last
successful sync.

**Test.** `StoreSpaceTest.keepsOneLedgerAcrossFailedWrite` fills the disk at 40 different points.

**Cost.** None measured.
