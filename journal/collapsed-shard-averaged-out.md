# A mean hid a collapsed shard

Found by a model tester. One of 20 shards failed for 20 s after the recovery window, and the run was `recovered` after 0.0 s.

**Cause.** Shards were judged on the mean after the window and that of the last 10 s. The recovery time stopped at a shard's first good second.

**Fix.** The checker searches backward for each shard's last collapsed window, as it does for the chain. A window widens until it holds
nine requests, so sparse bookings count too.

**Test.** `VerdictTest.findsShardCollapseThatTheMeanWouldHide`.

**Cost.** Not measured.
