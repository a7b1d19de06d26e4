# A file error in one restart ended the chain

Found by a model tester. A read-only or full disk, a deleted `logs/` or a subdirectory in a replica's directory ended
`up` and all nodes, while `fault` could exit 0.

**Cause.** Every failure of a worker thread, or of starting a process, was fatal to the process group.

**Fix.** Such errors are recorded for the node, shown by `status`, and give the command exit status 3. A child's
unreadable output ends only that child. `logs/` is created again, and erasing a disk leaves subdirectories alone.

**Test.** `LiveCommandsIT.fileErrorFailsOnlyTheRestartedNode`, `NodeDisksTest.emptiesDiskThatHasASubdirectory`.

**Cost.** `restart --wait` now exits 3, not 0, if the new process dies.

Without `--wait`, `fault` has exited before the node starts again, so it cannot report that start. `up` prints why it failed, as `status` does
(`DirectoriesIT.refusesToRestartOnlyReplicaWithoutItsFiles`).
