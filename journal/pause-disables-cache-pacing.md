# A pause of the source turned the cache's pacing off

Found by a model tester. After a pause of 1.8 s, at twice the capacity and with a 2 s timeout, loads kept timing out for as long as the overload lasted.

**Cause.** The pause's first calls set the unloaded latency. No call could then take twice as long before its timeout, so none counted as slow.

**Fix.** Once slow failures outnumber answers by 32, a call is slow at half their latency.

**Test.** `HealthyLoadTest.keepsAnsweringAnOverloadThatBeginsWithAPause`.

**Cost.** Until that overload ends, loads wait for about half the timeout.
