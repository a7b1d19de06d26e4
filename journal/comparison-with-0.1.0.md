# 0.2.0 against 0.1.0

65aa3aa against 4b5ad64 on real processes, with controls on, 32 reserved cores, alternating, three runs each. The host was
contended during the first run of 0.1.0.

| | 0.1.0 | 0.2.0 | target |
|---|---|---|---|
| `cold-cache`, lost | 101,084; 97,003; 98,613 | 5,002; 4,957; 4,993 | 20,000 |
| Its median latency, ms | 8.6; 6.8; 6.9 | 2.9; 2.8; 3.0 | 3 |
| Its CPU per request, µs | 91; 57; 56 | 65; 61; 67 | 45: missed |
| `machine-loss`, lost | 107,242; 106,691; 106,489 | 0; 0; 0 | 2,500 |
| Its lost bookings | 1,099; 1,095; 1,087 | 0; 0; 0 | 10 |
| Its CPU per request, µs | 68; 69; 61 | 75; 75; 74 | |
| `store-slowdown-eviction`, lost | 14,971; 15,003; 14,988 | 14,784; 14,631; 14,610 | |
| Its CPU per request, µs | 57; 59; 57 | 73; 66; 68 | |
| `surge-eviction`, lost | 61,352; 61,363; 61,302 | 52,310; 52,397; 52,224 | |
| Its CPU per request, µs | 64; 54; 58 | 74; 63; 85 | |

CPU per request rose by 10 to 28% in the median. The poll period was halved for the latency, which adds wake-ups, and callers now keep
hedge timers. The shares of those two were not separated.

`uniform-latency` lost nothing with controls off in the simulation of 0.1.0, and now collapses. The likely cause is that
the end of a simulated `delay` now releases the held messages at once, as it always did on real links. Simulated losses of
long delays therefore cannot be compared across the two versions.

`store-slowdown` at 630,000 requests/s passed once on reserved cores. On 32 shared cores it was invalid, with 49% goodput
before the trigger, so the manual does not publish that rate.

## Repeat before the release

The same method, with `cold-cache` at 22f8b8b and `machine-loss` at 7efac0e.

| | 0.1.0 | 0.2.0 |
|---|---|---|
| `cold-cache`, lost | 98,399; 97,752; 97,574 | 4,990; 4,967; 4,955 |
| Its median latency, ms | 6.9; 7.2; 7.0 | 2.9; 2.9; 2.9 |
| Its CPU per request, µs | 50; 53; 51 | 58; 61; 62 |
| `machine-loss`, lost | 106,896; 107,602; 106,930 | 0; 0; 0 |
| Its lost bookings | 1,090; 1,098; 1,094 | 0; 0; 0 |
| Its CPU per request, µs | 70; 65; 72 | 70; 80; 68 |
