# A gateway that had not joined answered 400 for a valid seat

**Symptom.** Found in the [audit](audit.md). A host with another `inventory.seats` never joins, but its gateway rejected the seats that it
lacked.

**Cause.** It validated a request against its own inventory before it refused it for the warm-up.

**Fix.** During the warm-up it answers 503 before it checks the train, day or seat.

**Tests.** `RiderApiTest.refusesEveryRiderDuringWarmUpWhateverTheInventory`.

**Cost.** During the start, a malformed body gets 503 too.
