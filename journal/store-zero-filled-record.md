# A zero-filled record kept a single replica from starting

Found by a model tester. A write that was torn inside a record, in a file that had already been extended, counted as corruption.

**Cause.** Zeros were accepted as a torn write only from a record's first byte.

**Fix.** An invalid record is torn if only zeros follow from any of its bytes on, which is the same evidence as a file that ends there.
Zeros before later data still count as corruption, since they look the same as a lost sector of acknowledged bookings.
That accepted too much, and [was narrowed](store-zeroed-sector.md).

**Test.** `DataDirectoryTest.onlyReplicaDropsRecordThatIsZeroFilledFromAnyOffset`.

**Cost.** None measured.
