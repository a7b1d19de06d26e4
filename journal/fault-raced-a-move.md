# A fault that raced a replica's move

**Found by** a model tester: `fault kill store-0-1` during a `retire` exited 0 and killed nothing. From then on the other hosts rejected every report of the replica's old host, so `status` said that it did not reply.

**Cause.** Each receiver chose its own targets from its own view. The old host chose before it had heard of the move, and then reported a killed node that was not its own, which fails the validation of the whole report.
Had it known of the move, it would have found no target and confirmed the fault all the same.

**Fix.** The sender names the host on which it expects each target. That host applies the fault to it, or fails if it no longer has it, so the command exits 3. A report lists only local nodes as killed.
Forwarding the fault on to the new host was the alternative, but the operator may have meant the old machine.

**Test.** `LiveCommandsIT.refusesFaultForATargetThatHasMoved`.

## A moved replica lost its other faults

**Found by** two model testers. With `error store-0 --share 1` active, 100 of 100 bookings failed; after a `retire` moved the leader, 100 of 100 succeeded, while `status` still listed the fault.
Each host got only the share of the nodes that it had at that moment. A fault on a replica now goes to every host, as a partition does, unless it is one that a repair ends. A host that is down at the time still misses it, as the manual says.
At first every host also reported such a fault, so `status` kept listing it after a restart of the replica's host had ended it; a model tester found that. Only a host with a target reports it now.
`WholeChainCommandsIT.faultOfAReplicaFollowsItsMoveAndEndsWithItsHost` shows both.
