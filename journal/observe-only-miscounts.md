# Observe-only mode miscounted sheds

The gate described here was replaced: see [gate-second-design.md](gate-second-design.md).

Found by a model in simulation. At twice a pool's capacity it counted 4% sheds, where enforcement sheds 50%. At 80% load on mixed routes it counted 12%, against 0.

**Cause.** A shadow held its worker for the measured mean service time. An experiment on the limit did not change that, so the limit was withdrawn or arbitrary.

**Fix.** Each real completion ends one shadow of its route. The shadow queue then drains at the real throughput. The two cases now count 50% and 0.1%.

**Test.** `ShadowAdmissionTest`.

**Cost.** Two more locked steps for each observed request, not measured. Where enforcement would raise the throughput, the count is too high:
49% against 7% for mixed routes at twice the capacity, where it ranged from 0 to 58% before. That test is marked as expected to fail.

**A backlog in the server's queue.** A model tester saw 71% counted against 23%, since every request had waited too long for a thread. Enforcement would have prevented that wait.
A shadow now waits only for the growth of the real wait, less one arrival interval for each shed (`SharedThreadsTest.observeOnlyCountsTheExcessOnceTheBacklogFillsTheThreads`).
The cost is that a backlog which has stopped growing, as at a connection limit, counts no sheds (`observeOnlyCountsTheExcessAtAConnectionLimit`, expected to fail).
The refused requests never reach the gate. So it sees the same as at full load after a pause, where enforcement sheds nothing once the backlog is gone.

**Mixed routes cannot be repaired from observations of the overload.** Two simulated services at twice their capacity look the same, but enforcement differs:

| service | fast route | slow route | counted | enforced |
|---|--:|--:|--:|--:|
| One pool for both routes | 672/s at 5.1 s | 72/s at 5.1 s | 49% | 8% |
| A pool for each route | 660/s at 5.0 s | 72/s at 5.2 s | 50% | 54% |

Only holding requests back shows which one it is, and this mode may not.
