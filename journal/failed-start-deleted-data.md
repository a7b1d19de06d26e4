# A failed first start deleted bookings

Found by a model tester, in an unreleased fix. To leave a new directory as it was, a first start that failed deleted the replicas' files. If a volume was mounted on `data/`
or a backup was moved there during the start, it deleted those instead: 50 of 50 bookings.

`up` now deletes no replica's files. Comparing inodes would still have deleted files that were copied into place. The test is
`DirectoriesIT.interruptedStartDeletesNoFileThatAppearedMeanwhile`.

Cost: as in 0.3.0, the empty replicas of a failed first start fix the directory's layout until `data/` is removed.
