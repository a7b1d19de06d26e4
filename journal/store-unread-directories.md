# Directories with bookings were ignored

Model testers found each of these on real processes.

| bug | cause | fix |
|---|---|---|
| A copy of `data/` from after repairs on one machine was served as an empty chain: 200 of 200 bookings lost | The bookings were in `store-0-N.256`, which only `repairs.json` named | One machine reads the generations from the logs. On several, a renamed directory shows that its shard has run |
| After a crash at the end of a repair, the directory opened once and never again | The rename preceded the write of `repairs.json`, and a second rename to the same name was skipped | The same, and a retired directory gets a free name |
| A newer backup that was copied over a standby was ignored: 30 of 50 lost | `up` restored only if `data/` was missing | Each backup has its own shard ids. `up` exits 2 if the marks have others |
| A backup beside an empty `data/` was not restored, and the printed advice served an empty chain. A read-only backup failed | The same test, and a temporary directory inside the backup | It restores into any `data/` without replicas. A marker file replaces the final rename, which a mount point does not allow |
| Any `--set` replaced the backup's scenario by the default one | It counted as naming a scenario | Overrides apply to the backup's scenario |
| A host whose replica directory is a mount point could not start after a repair | The rename failed, and ended the start | The files move to a subdirectory |
| A host could not start if `repairs.json` named an added host that `membership.json` lacked | A copy or a failed write separated the files | `repairs.json` lists the added hosts, in format version 2. A failed write is repeated |
| New directories and renamed JSON files were not synced in their parent | No such call | `DurableFiles`, for every writer |
| Deleting a replaced directory freed no space | The image for `--disk old` kept its files open | A move closes them |

The marker at first outlived a refused restore, so `up` overwrote replicas that the operator then copied in. A model tester lost 100 of 200 bookings that way. A refusal now removes it with the partial files. For the marker that a crash leaves, see [A repeated restore overwrote replicas](repeated-restore-overwrote-replicas.md).

Refusing a copy with renamed directories was the first idea. But after one more start they have their plain names again, and only the logs show the generation.
Dropping the locations on unknown hosts was rejected on paper: the original hosts would start those replicas empty.

**Cost.** One more sync for each JSON file, up to five a second. After a repair on one machine, `--disk old` gives that replica an empty disk, as it did on several.

**Tests.** `RepairIT`, `BackupIT`, `NodeDisksTest`, and `DirectorySyncTest`, which reads the syncs from a flight recording.
