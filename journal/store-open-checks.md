# Checks that the store's audits had left open

| check | result |
|---|---|
| Seed 683 of [the gate's first schedule](store-start-up-gate.md) | It passes at f56397e6, the first commit with that schedule. All 169 failures of seeds 0 to 1,999 there are the campaign bug, so the other violation cannot be traced |
| Dating reads by their ReadIndex round | A second model read it and found no fault |
| A kill during a migration's writes | Directories of 0.1.0, 0.2.0 and 0.3.0 with 9,000 bookings were killed as the temporary file appeared, at its rename, or as the ledger changed. Six runs on real processes lost none |
| Spin with five replicas and an election | Not tried again. Only the simulation covers it |
