# Tests on all cores

**Problem.** `.ci/run` took 29 minutes on 32 cores. Modules ran one after another, every module but `testbed` in one JVM, and the integration tests in series.
Eight classes of seeded simulations were half of the unit tests' time, and the longest took about 170 s by itself.

| option | outcome |
|---|---|
| Fewer seeds or shorter simulations | Not tried: it checks less |
| One JVM for all classes, with every method concurrent | Not built. It would share the JIT's work, but some tests replace `System.err` or use the real clock |
| One Maven process per module | Not built. Maven 3.8 resolves a sibling module only if it builds it or finds it installed |
| Six JVMs for the unit and integration tests of `testbed` | That module took 9.5 minutes on a machine at a load of 55, and passed |
| Concurrent methods in the classes marked `@SlowSimulation` | Kept. No JVM is left with one long class at the end |
| Modules in parallel, and the model check, the snippets and the example beside Maven | Kept. The last two run in copies, since they build again |

The changes were not timed apart, since the machine was never quiet.

## What went wrong

- **Heaps.** Each JVM may by default take a quarter of the memory. With six to eight concurrent simulations each, two grew to 18 and 19 GiB, and several builds together nearly filled 125 GiB. Now
  each has 10 GiB and runs an eighth of the cores' worth of methods.
- **Real clocks.** On shared cores, two integration tests failed because a generator fell behind, once by 470 ms. Each JVM now locks four cores for itself and its chains, and the example has four more.
  Failsafe's fork number would have been simpler than a file lock, but in a parallel build it need not be below the fork count.
- **Fresh seeds.** jqwik has no option that overrides a seed in an annotation, so `SeedOverride` is a hook that every module loads.

## Result

`.ci/run` took 12 min 29 s on 29 cores of a Xeon, in one run. Then the chain's random faults, its longest class, got their own pool: JUnit's had limited their parallel stream to three threads (174 s, then 65 s on 32 cores).
With that, it took 9 min 59 s on 32 cores. The fast tier took 86 s, where the aim is 60; 36 s of that is `AdvertisedCapacityTest`, which was not yet marked as slow. Each figure is one run.

## A shorter fast tier

Each figure is one run on 12 cores, with tests added by others in between.

| change | wall time | user CPU |
|---|--:|--:|
| None | 136 s | 611 s |
| Five classes of 7 to 47 s marked as slow | 92 s | 600 s |
| Also only the first-tier JIT and the parallel collector | 111 s | 417 s |

The last was dropped. The guess was that no short test repays the optimizing compiler, but the simulations of the store took over twice as long without it.

What remains is serial: Maven tests `controls`, `runtime`, `services`, `node` and `testbed` one after the other, which is 90 of the 92 s. The 60 s have not been shown on 32 cores. Compiling
first and then testing all modules at once would remove that chain.

## Every module at once

The longest classes of the tier now take 14, 10 and 8 s, of 190 s on 3 cores, so tagging more of them as slow would gain little and test less. `.ci/fast` removes the chain instead. It compiles once, and then starts one Maven process for each module.
Each process includes the module's dependencies in its reactor, since Maven 3.8 resolves them in no other way, but compiles nothing and selects only that module's classes.

On 3 cores it took 161 s, where the plain command took 193 s, in one run each. Both ran the same number of tests in each module, 3,377 in all. Its user CPU was 358 s against 337.

On 32 idle cores, after a first run that compiled, it took 34 s, in one run.
