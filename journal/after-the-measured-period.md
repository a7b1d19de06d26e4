# The time after the measured period

A run's own clock ends after 95 s. The tail of the load, the drain, the read-back, the check and the report then took up to 60 s more. The aim was 10 s a run on 24 hosts, and 7 s on one machine.

| seconds | tail | drain | read-back and stop | check |
|---|--:|--:|--:|--:|
| `national-release` on 24 hosts, controls on (0.5.0, which had no tail; the tail is simulated) | 30.4 | 2.0 | 6.5 | 35.1 |
| The same, off | 11.0 | 17.6 | 2.1 | 14.2 |
| `million-requests` on one machine, on | 0.0 | 1.1 | 9.2 | 16.6 for both |
| The same, off | 5.0 | 22.9 | 9.0 | |

Unless a row says otherwise, the times below are from two to four cores of a machine with a load of 30 to 50 on 32, where repeats differ by up to half.

## The tail: judge the last journeys from a sample

The [tail](load-tail.md) waits for every journey that began in the measured period. But in a steady stream of journeys, older ones take every step in the final 10 s, under the very conditions
that the verdict is about. That is a life table: the chance to lose a journey is at most the sum over its requests of (lost there) / (answered there).

- **The generator** stops waiting for a population if each request of its journey was answered 100 times since the final period began and failures are at most 1% of that, or if 99% of the requests failed.
  It ends the open journeys as `CENSORED`, for which the history is now at version 7.
- **The checker** does not rely on that decision. It counts its own sample over all histories, and takes the share (lost journeys) / (answers to the rarest request) of the censored ones as lost, or all if a request has under 50 answers.
  So a generator that stops too early can make a verdict worse, and never better than the sample supports. The censored ones are `journeys_in_progress`, or `lost_journeys` if the share is 1.
- The tail still waits if a rider got a ticket for the waiting room, if `max_lost_journeys` needs the exact count, or if the sample could hold a journey that began before the trigger ended.
- It also waits for journeys of up to 10 s, and for a user's service. At first it did not, and `ServiceLogAgreementTest` found 52 lost journeys where the service's own log had 246 that never ordered.

A model tester found four mistakes in the first versions.

| how it showed | cause | fix |
|---|---|---|
| A rate that still rose gave `recovered`, where the whole tail gave `degraded` with 6,616 lost journeys | The sampled bookings were those of earlier, fewer journeys. The stream was assumed to be steady, and nothing tested it | The profile must be constant since the earliest sampled start. A stream that refills after an outage has the same flaw, so all requests must also have equal counts, within five standard deviations |
| 8 `lost_journeys`, although no rider could give up | A journey whose latest request had failed was lost, even if its refresh was due | It is censored too |
| A total outage lost 46 journeys and ranked above one dead shard, with 1,249 | Only the second run waited. The first left thousands in progress that had no chance | They are lost if the estimate loses all. So that this is nearly exact, the generator needs 99% failures, not 90% |
| The healthy run sold 2,467 seats and the degraded one 3,759 | The seats of the tail counted, and only the second had one | With populations, only bookings of the measured period count. `finished_journeys` still depends on the tail, and the manual says so |

The false verdict that the tail fixed, 4% of the requests lost in a journey of ten, fails the generator's test of 1%, so its tail is as long as before. With censored journeys the checker also finds such a run `degraded`.

| option | why not |
|---|---|
| Decide from the scenario's rate whether the sample will be large enough | After a collapse that ends late, no journey has reached the last steps, whatever the rate |
| Let the checker accept or refuse the generator's decision | A loop that has decided goes on while it waits for the others. One loss then would make millions of journeys lost |
| Estimate for each history | Built first. `SharedCheckTest` divides a record among many generators, and the small samples turned `recovered` into `degraded` |
| Shorten the 4 s of a collapse | They are the four attempts of the last measured request, and a late answer changes the result |

`national-release` simulated at 48,600 requests/s, one generator's share: **30.4 s became 0.03 s with controls on, and 11.0 s became 4.0 s with controls off**, with the same verdicts.
The cost: `finished_journeys` no longer includes the last 30 s of starts, and a relapse within 30 s after the run is no longer seen by accident.

## The drain: refused requests came back

The samples of the collapsed `million-requests` showed booking nodes with a million queued requests. The drain refused them once. The gateways retried each, and the queues stood at 570,000 to 720,000 again, which took 20 s to serve.
The replicas served their million too, in 4 s. The drain now also refuses the replicas' queues, and repeats that at each poll that sees a queue. It waits for 600 ms without a change, where it waited for six agreements of all hosts.

A simulated collapse behind a pool of one slot: 110.6 s became 11.0 s, read-back included (`FinalStepsTest`).

`million-requests` still took 10.6 to 12.7 s, since much of its backlog is in sockets and in the gateways' pool slots. Gateways and booking nodes now also shed every rider request until the chain is idle. Failing all requests was
rejected: that fails the polls of the change feed too, which never end, and the drain could not tell them from a backlog. A slice of one node per tier at 40,000 requests/s, alternately, has no such backlog: 1.7, 1.9 and 1.9 s before, and 1.3 and 1.7 s after. The gain at full size was not measured.

## The read-back: the window was the limit

It read 128,000 bookings a second with 1,408 open, at 11 ms each. The leaders used half a core and the machine was 20% busy. The window now grows to eight times its size while a read takes under a fifth of the shortest timeout.
At first that left out the reader's own timeout, and a model tester's chain with timeouts of 10 s took 38 s instead of 21 s.

210,539 bookings of one shard on real processes, from the read-back's start to the report, alternately: 26.2, 30.0 and 27.1 s before; 8.1, 10.1 and 8.1 s after. About 2 s of each is the check.

On 24 hosts the read-back took 1.3 s, but 17.7 s after the loss of a zone and a machine. A reader moved to the next gateway after any failure, waited 2 s at each silent one, and so walked into other cells, whose
booking nodes did not know the shard's leader. It now tries its cell's gateways first, and gives an untried one 250 ms, and 250 ms more after each failure in a row.

The runner then read all histories for their checksums on one thread, 8.4 GB after a collapse. It now uses all cores.

## The first load host's runner: a quadratic merge

`mergeSummary` runs the same code to write a summary and to add one. So the reporter listed its whole total, up to 5.5 million keys of three `long`s each, before it added each of 34 summaries.

| 34 summaries of 6.2 million possible keys | merge | peak memory | summaries |
|---|--:|--:|--:|
| Before | 5.5 s | 5.5 GiB | 48 MB |
| The total is listed only for writing, and keys are sorted and stored as differences | 0.8 s | 0.35 GiB | 18 MB |

That explains the runner's 8 GiB. That the machines took 22 s for it, by touching that memory for the first time, is a guess. Two other guesses were wrong: the least possible loss, the explanation and all figures together take 0.4 to 0.6 s.
The reporter also read all logs, 1 to 2 s in a cold JVM, before it asked the other hosts to begin. It now asks first.

## One history: cache misses

An attempt has 25 to 40 bytes. Reading and checksumming them takes about 10 ns, and its 15 to 20 varints and about 20 counters perhaps 60 ns. It took 300 to 1,300 ns. The cores share a 32 MiB L3 cache, so every lookup beyond the 1 MiB L2 costs about 150 ns.

| lookup | share of the samples | change |
|---|--:|---|
| A key's counts: train, then array, then day | 21% | `KeyAccumulator` has key and value in one cache line, and looks up 128 at once |
| Whether a key's last bitmap omitted a seat: train, then bit set, then words | 20% | One hash set of those keys |
| Whether a key is uncommon, although no fault flushed a cache | 7 to 10% | Not looked up then |
| An object with four lists for each uncached key | 3%, and most of the garbage | One `long` in a `KeyAccumulator` |
| A request's journey: key, reference, object | 33 to 47% with journeys | The reader decodes 128 records ahead, and `OpenJourneys` loads theirs in three loops whose misses overlap |

| wall time of the analysis, in a cold JVM | before | with the first four | and decoding ahead |
|---|--:|--:|--:|
| Two histories of `million-requests`, on, 8.7 million attempts each | 5.9 to 8.4 s | 3.5 to 5.2 s | not run |
| One of `national-release`, on, with the old tail | 8.4 s | 4.7 s | 4.3 s |
| The same, off | 12.3 s | 11.2 s | 6.3 s |

The profile is now flat, at 200 to 400 ns an attempt on the busy machine. Huge pages, the JVM's default inlining and a young generation of 8 MiB each changed nothing beyond the noise. Decoding a varint without a loop was not measured apart.

## Many faults

The known issue was reproduced with 400 random faults, about 15 at a time, and 5.7 million late failures: 92 s, or 16 µs for each. Each fault searched the leaders' samples for the attempt again, and each slowdown those of its node for every path.
An attempt's nodes are now found once and shared as one object, which is the key of all remembered results. Leadership is a set of intervals, and the streams in the inner loops are loops. The first third of that history took 30.7 s, and takes 8.2 s.

## Overlap

On one machine, the finished runs are checked from the moment that the last run's load ends. Its drain and read-back leave four fifths of the cores idle, and nothing is measured any more.

The next run's start uses all cores there, so it is no place for a check.

On several hosts it is: the load hosts are a quarter busy for 7 s. The reporter collects the event logs, and finishes the check on another thread while the next run's processes start. Every host waits for its exit status before the
warm-up, and before it exits after a failed start, since it may have summaries left to send. If a host was lost, the check comes first, because the next run waits for that host.
The cost: if a generator host dies in those seconds, the finished run may get no report, where it got `invalid`.

## On 24 hosts

Before the overlap and the shedding in the drain; the pair had 1.5 cores of steal time on the mean node host:

| seconds | tail | drain | read-back | check |
|---|--:|--:|--:|--:|
| Controls on | 0.4 | 1.0 | 1.3 | 7.6 |
| Controls off | 5.1 | 2.6 | 1.5 | 8.3 |
| Controls on, in a second cluster | 1.2 | 1.0 | 2.9 | 9.1 |

What stands in the way of 10 s with controls off: the four attempts of the last measured request and the timeout of the tail's take 5 s, and a history is analysed by one thread, at about 400 ns for each of 9 million attempts.
Two threads that each decode it and run half of the checks would save at most a third of that, by its profile. They were not built.

## Equal results

`result.json` and the timelines are byte for byte those of the previous checker for the stored runs of 0.1.0 to 0.5.0, `national-release` on and off, `million-requests` (about 430 million attempts, now 125 CPU seconds), and the run with 400 faults.
The one exception came later and is deliberate: `seats_sold` of a run with populations and a tail, which no release has.

**Tests.** `FinalStepsTest`, `FinalJourneySampleTest`, two cases of `LoadTailTest`, three of `PopulationTest`, two of `LoadGeneratorTest`, `EarlyEndIT.reportsTheFirstRunIfTheSecondCannotStart`, `KeyAccumulatorTest` and `ConcurrentRunsTest`.

## The drain began before other hosts' riders had stopped

A model tester stalled a load host's runner for 0.3 s at the end of a healthy run with long journeys. It read `degraded`, with 83 and 58 lost journeys and no lost request.
A host without generators had begun to shed for the drain while that host's riders still ran, and they gave up. The drain now begins once every host has stopped its riders.
That can add the wait for the last open attempts, about a second in a collapse, which the runs at full size did not have. The test is `RunSequenceTest.shedsNothingWhileTheRidersOfAnotherHostStillRun`.
