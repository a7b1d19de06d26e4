# Millions of keys made a run invalid

Found by a model tester. With 5 million keys at 50 requests/s, the generator fell over 700 ms behind.

**Cause.** It built its Zipf table on the sending loop, at time zero and at each edge of a surge.

**Fix.** `KeyTables` builds every table when the generator starts.

**Test.** `ArrivalStreamTest.buildsNoKeyTableWhileItSends`, which counts allocated bytes and not time.

**Cost.** A table for each distinct `skew` stays in memory; not measured.
