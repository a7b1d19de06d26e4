# Commands on a copy reached the original chain

Found by a model tester. `fault COPY ... --disk empty` erased a replica of the running original. `cluster.json` also
survived SIGKILL.

**Cause.** `control.json` was the only link between a directory and its chain, and only `up` deleted the address files.

**Fix.** A command presents its directory's device and inode, which `up` compares with those of the directory that it
holds open. The same key keeps `up` from writing to, or starting a node in, a new directory at its path. The host
monitor deletes the address files when `up` is killed.

**Test.** `LiveCommandsIT.refusesCopyOfTheDirectory`, and the SIGKILL step of `UpCommandIT`.

**Cost.** One more loopback request for each command. A command works only with an `up` of the same build.
