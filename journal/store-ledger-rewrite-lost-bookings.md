# A kill during a rewrite of `bookings.log` lost bookings

Suspected by a model tester, and then shown on real processes. A single replica's `bookings.log` was replaced by an identical copy, and the replica was killed
at its next write. It could start with only 16,384 of 45,582 acknowledged bookings.

**Cause.** A file that another program has changed was rewritten from memory. The first write replaced the whole file by 16,384 bookings, and later ones appended the rest.

**Fix.** The replica reads the changed file, keeps the bookings that equal its own, and appends the others. The same script then kept all 45,954.
Bookings that the other program has removed are only in memory until they are written again.

**Test.** `DataDirectoryTest.rewriteOfReplacedLedgerNeverShortensItsValidBookings`. `rewritesLedgerThatIsReplacedByAnotherChains` guards the comparison.

**Cost.** One read of the file. A copy that the replica may read but not write now makes it report an unwritable directory, where it was replaced.
