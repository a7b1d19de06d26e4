# Known losses and outages of the store

These were on record from earlier checks by model testers. Each was fixed, or is shown here to have no fix of that kind.

## Fixed

**A power loss took the last 0.2 to 0.5 s of a mark.** A majority of directories from that interval then served without a message. The sync had been [left out](high-water-marks.md) for its cost.
A leader now syncs its mark before each acknowledgement, and followers do not. The earlier measurement of that sync raised the median booking from about 2.2 to 2.7 ms.
Three alternating runs on a busy machine could not resolve that: 8.2, 7.6 and 8.6 ms before, and 8.1, 9.2 and 8.6 ms after. Runs have no marks, and are unchanged.
`MarkGuardTest.syncsEachMarkBeforeItsBookingsAreAcknowledged` checks the order; no test cuts the power.

**A refused start raised the term of old directories.** They then looked later than the shard's own, and one of those could not join two of them. A replica whose log is too short for a shared mark now stops after
the pre-vote, and reports the conflict from there. Refusing before the pre-vote was rejected on paper: a follower that merely lags would advise a restore. See `MarkGuardTest.oneCurrentDirectoryServesBesideOldOnesThatWereRefused`.

**Nothing checked the removal of a majority's directories.** Running replicas now [get the present marks](reports-of-another-history.md), so such a shard does not serve. See `OtherHistoriesIT.replicaThatKeptRunningIsHeldToThePresentMark`.

**The procedure for a plain copy could discard the best directory.** Only replicas with mismatched files printed their counts, so a leader's matching pair looked like no candidate. The message now lists it. See `ConflictMonitorTest`.
Its count is what it knows to be committed, which can lack its last batch. If a follower's ledger ends inside that batch, the operator still chooses wrongly, and only copied marks then stop the start.

## No fix

Each proof shows two cases with the same files and messages, of which one must be served.

| case | the case that it equals |
|---|---|
| Every host's marks are missing or as old as its data | A chain that was stopped when the copy was made. A mark outside the directory would refuse the documented restore from a copy, and returns with a machine's image too |
| With no running majority, a copy that only added bookings joins the shard | A replica that held those bookings when the two others were rolled back or behind. The original loses none of its own |
| A foreign directory without bookings, or a version 1 log that differs only in its last term, is overwritten | A replica with uncommitted entries, which Raft must overwrite |
| The two files of a copy do not match, and the operator must accept that | A replica whose ledger has lost acknowledged bookings. `marisol backup` avoids it |
| An earlier release's shard with a deposed leader and a damaged disk waits | A shard with a foreign directory; `MigrationTest` compares the bytes |
| At a start of the whole chain, one host's wrong marks stop a shard | That host has the only right marks. They no longer spread, and the message names the host |

## Open outages

**With one of three replicas silent, a restart of another stops the shard.** The third cannot tell that restart from one on an old disk, after the other two committed while it was cut off. So no rule that reads only `data/` can serve.
A record in memory-backed storage could prove that a process restarted on its own disk. It must then hold the accepted and superseded incarnations and the restart token, and be written before each reply,
or a restart forgets a second machine that it had refused. It does not help after a reboot, which is the usual reason for a silent host. It was not built.

The same holds if the silent replica is one that was just admitted. Its host can now be replaced by an empty one, since the others know its generation.

**A replica of five that missed over eight restarts of another can send it back to its gate.** Incarnations are random, so only a list can order them, and any bound on the list has this case.
Ordered ballots would remove the lists, and change every rule of the gate. That was not tried.
