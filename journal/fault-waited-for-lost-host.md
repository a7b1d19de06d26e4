# `fault` waited for a host that had just failed

Found by a model tester. A pause of a local node blocked for 60 s plus its duration if another host had frozen in the
last 3 s.

**Cause.** Every fault went to every host, and a host's silence was tested only before the call.

**Fix.** Only a partition goes to hosts without a target, and a call ends once its host is silent. The command also ends
if `up` itself gives no reply for 15 s.

**Test.** `LiveCommandsIT.failedFaultIsNotAppliedWhenItsHostReturns`.

**Cost.** None; the case now returns in about 6 s.
