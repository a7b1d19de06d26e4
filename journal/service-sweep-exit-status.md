# A service's sweep wrote another exit status than its own

Found by a model tester. `sweep` found a safe load and exited 0, as the manual says, but its `result.json` had `exit_status: 1`.

**Cause.** The file had the status of `run`, which is 1 if any run failed. A sweep makes runs fail on purpose. An unfinished sweep had 1 for the same reason, not 3.

**Fix.** `ResultCommands.publishSweepRuns` writes the sweep's status, and 3 until it has ended. `junit.xml` still lists each run's own result.

**Test.** `OwnServiceIT.sweepWritesItsOwnExitStatusAlthoughARunFailed`.

**Cost.** None known.

## No file without a finished run

A model tester noticed that a sweep whose first `reset` fails exits 3 with no `result.json`, since the file took its top level from the first run.
It is now written with an empty `runs`, beside a `junit.xml` with one error. The test is `OwnServiceIT.sweepWritesItsExitStatusAlthoughNoRunFinished`.
