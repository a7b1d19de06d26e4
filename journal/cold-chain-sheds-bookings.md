# A fresh chain sheds bookings in its first second

Found by a model tester, and open. At 120 requests/s on three cores of a busy host, the first second of load on `marisol up` had 9 to 28 sheds in each of six runs.

**Cause.** Only partly traced. The first requests take 0.5 to 0.8 s, probably for class loading, and every shed is counted by the shard's leader. A pause of the gateway for 0.5 s, four seconds later,
gave 1 and 29 sheds there too. So it appears to be a case of an outage that is shorter than the timeout.

No fix was tried, and it has no test of its own, since the simulation does not model class loading.
