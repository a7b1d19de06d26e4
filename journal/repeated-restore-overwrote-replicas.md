# A repeated restore overwrote replicas

A model tester found this for a refused restore. The case of a crash followed from reading its fix.

**How it showed.** `up` crashed while it restored a backup. The operator copied the chain's later replicas into `data/` instead, and the next start replaced them with the backup, without a message.

**Cause.** The marker `data/restoring` meant "everything here is a partial restore". It says only that a restore began.

**Fix.** Before it repeats a restore, `up` proves from the files that this loses nothing. Each `bookings.log` must be a prefix of the backup's, by count and hash. Each `raft.log` must be absent,
or have no entry and only the term with which that backup's history begins. No directory may have the name of a repair. Otherwise `up` exits 2, names the replicas, and changes no replica's file.

| option | why not |
|---|---|
| Refuse every start after an interrupted restore | A crash would need the operator, although nothing is at risk |
| List the written files in the marker, by inode or time | `cp` keeps the inode of a file that it overwrites, and `cp -p` sets the time |
| Restore only the replicas that have no files | One shard would mix two histories |

**Cost.** A start after an interrupted restore reads the partial files and the backup once more for each replica.

**Tests.** `BackupIT.keepsReplicasThatWereCopiedBesideAnInterruptedRestore`, which failed before, and `LedgerBackupTest`, which interrupts a restore at random bytes.
