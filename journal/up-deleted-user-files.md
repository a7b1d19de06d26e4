# `up` deleted a user's files

Found by a model tester. A scenario saved as `cluster.json` or `control.json` in `--output` was deleted.

**Cause.** `up` removed both names as leftovers without reading them.

**Fix.** It exits 2 unless each file with one of its names has the contents that it writes.

**Test.** `DirectoriesIT.keepsFileOfTheUser`.

**Cost.** None.
