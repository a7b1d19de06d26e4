# What the fixes since 0.3.0 cost the default run

`./marisol run` at full scale on an otherwise idle machine with 32 AMD EPYC cores, alternating 62b96806 and a51b4bfe three times. In all six runs, controls off
collapsed, and controls on recovered and lost nothing.

| | 0.3.0 | a51b4bfe |
|---|--:|--:|
| Wall time, s | 131.3, 129.6, 129.3 | 131.5, 128.8, 130.7 |
| CPU time, s | 1,506, 1,486, 1,371 | 1,481, 1,465, 1,452 |
| Controls on: CPU per request before the trigger, µs | 69.1, 69.2, 60.2 | 65.1, 66.6, 63.5 |
| Controls on: p99 latency before the trigger, ms | 21.2, 20.7, 20.4 | 20.5, 20.6, 20.4 |
| Controls on: p99 latency of the worst second, ms | 29.4, 29.8, 30.8 | 46.8, 30.6, 29.1 |

Every median is within the range of 0.3.0. In the run with 46.8 ms, the virtual CPUs waited 60 s for their host, against 2 to 15 s in the others.

The same method covers the later fixes, among them the majority rule of five replicas and the ledger of store attempts. The verdicts and the loss with controls on were the same in all six runs.

| | c25cd053 | 64eacd28 |
|---|--:|--:|
| Wall time, s | 131.5, 129.0, 128.4 | 129.9, 129.8, 130.4 |
| CPU time, s | 1,607, 1,439, 1,444 | 1,484, 1,600, 1,503 |
| Controls on: CPU per request before the trigger, µs | 70.4, 70.3, 66.2 | 67.7, 71.5, 70.7 |
| Controls on: p99 latency before the trigger, ms | 21.1, 20.6, 20.4 | 20.6, 20.7, 20.6 |
| Controls on: p99 latency of the worst second, ms | 34.8, 31.7, 31.4 | 28.3, 28.8, 28.3 |
