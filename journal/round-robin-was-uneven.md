# Round robin loaded some booking nodes more than others

Found by a model that reviewed automatic sizing, in simulation.

**How it showed.** With controls off and 12 booking nodes, four got 1.5 times the mean load, and the chain collapsed at 82% of the tier's capacity. That made the baseline unfairly weak.

**Cause.** `EndpointSelector` took turns within the cell of a call's home. The last cell overlaps its predecessor so that each has eight substitutes, and the nodes of both got two turns.

**Fix.** Turns are taken within groups that do not overlap. The last has the remaining 8 to 15 endpoints. The preload of caches and the sizing use the same groups.
Nothing changes with key affinity, or for at most eight endpoints or a multiple of eight.

**Tests.** `EndpointSelectorTest.roundRobinLoadsEveryEndpointEqually` failed at nine endpoints. The sizing test's chain of 14 nodes is now even, so it uses one whose groups differ by their keys.

**Cost.** None measured.
