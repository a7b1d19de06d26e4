# Overloads that the gate detects late

Found by a model in simulation. All are open, and `LateDetectionTest` shows each as expected to fail.

| case | cause |
|---|---|
| A 24-fold slowdown at 30% load keeps 0.53 of the capacity (0.2.0: 0.64), and a tenfold one with exponential service times 0.68 (0.75) | Without a known knee, evidence takes one to three slow service times. In traces of the second, 110 to 240 requests were running by then, and took 3 to 6 s to drain |
| No shed in a stall's first second, or for 30 s without deadlines. No limit for a route whose first 30 requests hang | Nothing completes, so a healthy slow route looks the same. 0.2.0 started at a limit of 20, and shed both |
| Closed-loop clients without think time get no limit | They show only one concurrency |
| With nine hits to each miss on one route, the misses time out in an overload. Three hits to each miss got no limit either | The median latency does not rise, and concurrency grows by only 0.05 per start |

**Failed attempt, for rare misses.** A second `BacklogDetector` on the slowest of each 32 requests found the queue within a second. But the verifier's pairs were mostly
hits, so it withdrew the limit, and each repeated experiment blocked the hits for up to 6 s. It was removed. A gate around the misses alone, such as
`gate-data-sources`, does not have the problem.
