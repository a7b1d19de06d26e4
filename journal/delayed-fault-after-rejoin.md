# A delayed disk fault never started after a host had rejoined

Found by a model tester. A disk fault was due while a host was down, and waited for that host's replica. It never started, and the run was `invalid` after a stall of 60 s.

**Cause.** The returning host skipped the fault, whose scheduled end had passed. The others needed its vote on the disks, as they would on a role.

**Fix.** It takes part in both agreements, and only then skips the fault. So it still applies none of that fault to its own nodes.

**Test.** `RejoinIT.startsDelayedDiskFaultOnceTheHostHasRejoined`.

**Cost.** A returning host repeats the polls that it has missed, one each 100 ms.
