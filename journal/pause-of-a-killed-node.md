# A pause of a killed node was reported as applied

Replaced by `LiveFaults.requireAffectedNodes`, one rule for every type that acts on a process, whether a kill, a restart or a crash removed it.

Found by a model tester. `marisol fault DIR pause` on a killed node exited 0 and printed "applied", although there was no process to pause.

**Cause.** `LiveFaults` refused only targets that were starting or stopping.

**Fix.** A pause exits 2 if a `kill` keeps every target down. A pause of a tier with a running node is still applied.

**Test.** `UpCommandIT.keepsBookingAcrossFaultsAndRestartAndLeavesNoProcess`.
