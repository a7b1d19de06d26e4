# `run` moved the directory of a live chain

Found by a model tester. `run --output demo` archived `demo/on` while `up` served from it. The next `up` was empty and
resold every seat. `benchmark` and `calibrate` wrote into a locked directory.

**Cause.** Only the lock of `--output` itself was tested, and two commands took none.

**Fix.** Nothing is archived if a command or replica holds a lock anywhere under an entry, or if the entry is a
directory of `up`. Both commands lock, and `calibrate` archives its earlier results.

`up` tests the replicas' locks too, so it no longer deletes the address files of a running chain of 0.1.0, which locks another file.

**Test.** `OutputInUseTest`.

**Cost.** Not measured: one walk of the entries that move.
