# `up` started empty beside restored data

Found by a model tester. With only `data/` restored and one more cache node, replicas moved between hosts, started empty
and resold 50 of 50 seats. One start with a wrong `--scale` made the directory refuse the right one.

**Cause.** A directory without `data-layout.json` counted as new, and that file was written before anything had started.

**Fix.** `ClusterData` reads the layout from the headers of the replicas' files, and refuses replicas that this host
would not run, or a shard that has served and has no files. The layout files are written once the chain is about to
serve. Deleting the files of a failed first start was [tried and undone](failed-start-deleted-data.md).

**Test.** `DirectoriesIT`.

**Cost.** Deleting only `data/` no longer resets a directory; `data-layout.json` must go too. No format changed.
