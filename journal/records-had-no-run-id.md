# `check` merged hosts of different runs

Found by two model testers. Host 0 of a failing run with host 1 of another run passed. The log of a host that rejoined one variant was
given to another variant, so a true record was refused.

**Cause.** Runs were identified by their description, which has neither the rate nor the faults.

**Fix.** Each host proposes a random number when it joins a run, and the highest is the `run_id` of every log. A host that rejoins gets it
with the other decisions. Earlier records are also told apart by their variant's name. A hash of the scenario was rejected, since two runs of
one file would share it. A single host records 0, so a simulation stays byte for byte the same.

**Tests.** `ValidityTest.rejectsHostOfAnotherRunWithTheSameDescription`, and the ids in `NetworkHostGroupTest`.

**Cost.** Event log version 4. A rejoin takes one more round trip; not measured.
