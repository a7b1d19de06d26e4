# Riders could reach the warm-up's trains

**Symptom.** Found by a model tester. While `up` started, bookings of trains that do not exist got 201, and later 404.

**Cause.** The warm-up used the train numbers just above the real ones, and a gateway opened them to every client.

**Fix.** In a path, shadow trains are numbered from a secret that is derived from the run's token. During the warm-up every other train gets
503. A header or a query string would have made the warm-up compile another request path than riders use.

**Tests.** `RiderApiTest.refusesEveryRiderDuringWarmUpWhateverTheInventory`.

**Cost.** Paths are about 16 bytes longer in the warm-up.
