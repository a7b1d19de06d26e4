# A fault that raced a replica's move

**Found by** a model tester: `fault kill store-0-1` during a `retire` exited 0 and killed nothing. From then on the other hosts rejected every report of the replica's old host, so `status` said that it did not reply.

**Cause.** Each receiver chose its own targets from its own view. The old host chose before it had heard of the move, and then reported a killed node that was not its own, which fails the validation of the whole report.
Had it known of the move, it would have found no target and confirmed the fault all the same.

**Fix.** The sender names the host on which it expects each target. That host applies the fault to it, or fails if it no longer has it, so the command exits 3. A report lists only local nodes as killed.
Forwarding the fault on to the new host was the alternative, but the operator may have meant the old machine.

**Test.** `LiveCommandsIT.refusesFaultForATargetThatHasMoved`.
