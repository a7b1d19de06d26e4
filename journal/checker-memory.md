# The checker's memory on long runs

An hour at only 40 requests/s needed most of a GiB of heap. The rider history was 3 MB, so it was not the cause. Node samples
were: each metric of each node kept its own copy of the times, and a `long` for each value, ten times a second.

Downsampling was rejected, since `amplification` slides by 100 ms. Now the metrics of a node share their times, and values are
bit-packed in blocks of 64. Most metrics are constant on most nodes, and take almost nothing. The two changes were not measured apart.

`marisol check` on a simulated hour of `steady` with 43 nodes, one run for each heap size on a busy 32-core machine. Before and after,
`result.json` and the timeline of the larger run are identical.

| requests/s | files | before: fails, passes | after: fails, passes | time before, after, with ample heap |
|--:|--:|--:|--:|--:|
| 40 | 142 MB | 640, 768 MiB | 96, 128 MiB | 7.1 s, 7.8 s |
| 4,500 | 487 MB | 512, 768 MiB | 128, 192 MiB | 11.5 s, 10.4 s |
