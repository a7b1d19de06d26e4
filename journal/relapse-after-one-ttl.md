The tests of the profile's shape that are described first were replaced by `RelapseDelay`: see the last section.

# A run ended before the relapse

Known from rescue.md. A cache that is refilled under a throttle expires under the full load, and the chain collapses again. A run with a
short recovery window ended before that, as `recovered`.

**Fix.** If the load can rise after a refill, the measured period lasts one entry lifetime plus 10 s after the trigger and the last action.

Prolonging every run was rejected: at a constant load the expiry repeats a refill that the chain has just survived. A TTL over 5 minutes
prolongs nothing, since a TTL of a day would otherwise make a run last a day.

**Test.** `RelapseTest`.

**Cost.** Such runs are longer by the TTL less the recovery window, which is nothing with the defaults. `runbook` lasts 145 s instead of 130 s.

## Long TTLs and rare bookings

Both were known issues: with a TTL over 5 minutes the run still ended early, and one booking, or none, after the trigger counted as recovered.

**Fix.** A run is prolonged for a TTL of up to 15 minutes. The log's `scenario_described` event has the delay, and the checker makes a run invalid
that would be `recovered` without covering it. A collapse is still reported. Reads and bookings need five requests, like a service's kinds. So that
a sweep's low loads stay valid, a run lasts until 20 of each are expected, at most 15 minutes.

**Tests.** `RelapseTest`, `VerdictTest.needsFiveBookingsAfterTheTrigger`. Three fixtures with one or two bookings got five more.

**Cost.** With a TTL of an hour and a load that rises after a fault, a pass takes an hour's run. Earlier records do not have the delay.

`runbook`'s release in steps once expected `recovered` with controls off. That expectation cannot return: the chain does collapse, at 122 s,
and only a run that ended before then passed.

A model tester found two false `invalid` verdicts in that fix: bookings that only a `release` sends, and a profile that was lower only before the first fault or by
under 5%. Neither counts now (`VerdictTest.needsNoBookingsIfOnlyAReleaseHasAny`, `RelapseTest.expectsARelapseOnlyIfTheLoadRisesAfterAFault`).

## Actions and outages in the profile

A model tester restarted the cache tier by an action at 4,000 requests/s, before a rise to 42,000. With a TTL of 2 minutes the run ended as `recovered` at 115 s, and a longer one lost 141,065.
A profile with an outage of 2 minutes did the same. The extension began only at a fault. It now also begins at any action, and where the rate falls under half of an earlier one.

**Tests.** `RelapseTest.expectsARelapseOnlyIfTheLoadRisesAfterARestartAction` and `expectsARelapseAfterAnOutageInTheProfile`.

**Cost.** Such a run lasts one TTL longer, or needs a `duration` if that is over 15 minutes.

## A quiet start, and a brief dip

A model tester found two errors in that rule. A profile that began at 5 requests/s, then 4,000 and 42,000, had no fall, so it was `recovered` at 115 s, and a longer run lost 145,431.
And a dip of 2 s made a run with a TTL of 1 h invalid. Now the first point above ten times the initial rate starts a refill, and dips count only if they total 1% of the TTL.

**Tests.** `RelapseTest.expectsARelapseIfAQuietStartIsRefilledBelowTheFinalRate` and `expectsNoRelapseAfterADipInWhichFewEntriesExpire`.

**Cost.** Such a start lengthens a run by one TTL. Both thresholds are judgements: a smaller rise does not extend a run.

## One rule in place of the shapes

A model tester's single linear ramp from 2 to 8,002 requests/s was `recovered`, and collapsed one TTL later. It had no point "above ten times the initial rate" before
its last. That was the fourth shape. Reading the rule again gave two more, and both are real: a flush while the gateways fail 90% of the requests
(`recovered`, then collapsed at the TTL), and a rise after an explicit `trigger`, from which the extension did not count.

**Rule.** Expiry repeats each refill. A run that survived a refill has survived the repetition only if the refill met the final load, capacity and settings. Otherwise
it lasts one TTL after its last change. The question is no longer whether the profile contains a refill: any rate 5% below the last one counts, as does any action.
`run`, `sweep` and `search` all take their length from `Scenario.getMeasuredDuration`, and `check` reads the delay from the log. `EarlyStop` ends only runs that have failed.

| option | result |
|---|---|
| Extend every run | Not built. It needs no judgement, and the default run would not grow. But `search` draws a TTL of an hour for 156 of 600 chains, and two reference scenarios have one, so none of those could be `recovered` |
| Extend if there are two faults, and one is not a temporary fault of the cache or store | Built first, in the belief that such pairs with a long TTL are rare. 4 of 30 drawn incidents became invalid, such as a flush with a surge of 1.1, and an error of one booking node with no refill at all |
| Extend if one fault causes a refill, and another holds back half of the traffic or removes capacity | Chosen. 2 of 600 drawn incidents are invalid. In both, a cache is emptied while every gateway is paused or slowed, with a TTL of an hour |
| Decide from the recorded fills | Not built. The controls also lower the served load during a refill, and do so again at its repetition, which the record cannot tell from a fault's effect. The run's length would also depend on the run |
| Move every entry's expiry forward, modulo the TTL | Not built. It would show the repetition at once, for any TTL, and make every rule here unnecessary. It needs a new command in each cache of each tier |

**Tests.** 10 of `RelapseTest`'s 22 cases failed before, among them both simulations of `isNotRecoveredIfALongerRunRelapses`.

**Cost.** The default run is unchanged, since its window of 60 s exceeds its TTL. With a TTL over 15 minutes, any rise or dip of the profile, and any action, now needs a `duration`.
That includes the dip of 2 s that was exempted above. Half of the traffic, 5% and 1% of the TTL remain judgements. A record of an earlier release keeps the delay that it logged.

Autoscalers and released days were added to the rule later: see outside-check-of-verdicts.md.

## The second expiry

One chain near its tipping point survived the first expiry of a released day, and collapsed at the second. To see whether a longer run would be a proof, that chain ran for six lifetimes
at four store capacities, with three seeds each. Seven runs collapsed, all at the first expiry. The other five never did, although one queued for 19 ms at its first expiry and 91 ms at its second.
At one capacity, one seed collapsed and two did not.

So each expiry is a draw, whose odds fall as the entries spread out, and the first one's queue does not bound the next. Covering two lifetimes would only move the error, and double the extension. It was not built.
More seeds find such a chain sooner than a longer run does, and `sweep` runs all of them near a boundary.

### A margin at the first expiry

The next guess was that the first expiry shows how close the chain came, so that a run could be `invalid` above some utilization or queue. The same chain ran for 115 s, which is four expiries,
53 times: store capacities of 300 to 400 queries/s, and seeds 1 to 14. The figures are of the worst second of the first expiry.

| outcome | runs | busiest shard | store's queue |
|---|--:|--:|--:|
| Collapsed at the first expiry | 13 | 100% | 10 s |
| Collapsed at the second (capacity 330, seed 1) | 1 | 78% | 7 ms |
| Collapsed at the third (capacity 320, seed 12) | 1 | 71% | 8 ms |
| Never collapsed | 38 | 58 to 92% | up to 119 ms |

The two false passes lie in the middle of the true ones. A limit that catches both also refuses 18 of the 38 by utilization, or 21 by the queue, and would be fitted to two runs. A second TTL catches only one.
A simulation could be repeated with a slower store, as it is with other CPU costs. That leaves real runs as they are and lowers every safe load, and was not built.

The run is now prolonged while the expiries cause bursts: see [run-until-settled.md](run-until-settled.md).
