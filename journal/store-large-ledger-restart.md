# A large shard could not start again

Found by a model tester. A shard with 650 MiB of bookings served, but its next start ended in `OutOfMemoryError`.

**Cause.** A start read `bookings.log` into one array, and built its replacement in a buffer that it then copied, all beside the ledger.

**Fix.** Files are read as streams and written 16,384 bookings at a time. The ledger is no longer copied: the log's snapshot proves
that its prefix was synced, so a start truncates the file there and appends only the rest again. That still makes durable what a
failed sync left in the page cache. A migrated `bookings.log` keeps its version 1 header, as its records never changed.

**Test.** `LargeLedgerTest` writes and reopens a ledger in a process whose heap is twice the ledger's size.

**Cost.** One more sync at a start, not measured.

**Past 2 GiB.** A `bookings.log` of 2,163,000,044 bytes and 20.6 million bookings was written with the classes of 0.2.0, for two replicas of three. On real processes and 4 busy cores, `up` migrated it and
served after 81 s, and the empty third replica had every booking after 210 s. Four sampled bookings were read back, a new one got 503 as the limit says, and a second start worked.
