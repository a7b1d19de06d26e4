# A load that was refused at its deadline lost its reason

Found by a model that repeated the simulations of the shipped scenarios.

**How it showed.** `brief-partition` with seed 1 lost two reads after 130 ms, and so failed `shed_latency`. It had lost none before 99fd0f3f.

**Cause.** That commit replaced every transient failure at a load's deadline with a plain shed. The chain's loader reports its refusal as a subclass of `ShedException`,
and the gateway repeats only some refusals elsewhere. The reads that had joined the load got one that it does not repeat.

**Fix.** `CacheFiller` keeps a loader's own `ShedException`.

**Test.** `LateLoadTest` failed before. The scenario loses nothing again.

**Cost.** None.
