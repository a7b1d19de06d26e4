# Verdicts with populations and journeys

**Problem.** Every verdict rested on one assumption: arrivals are open loop, so each control set gets the same requests, and goodput is the answered share of
them. Journeys break it in both directions. A lost journey never sends its later steps, and a rider who refreshes or polls a waiting room sends more. In
a simulated collapse with journeys of 20 requests, people sent 13,657 requests with controls off and 31,810 with them on, from the same 1,931 journeys.
Bots add a third problem: shedding them is the aim, and it looked like a loss.

## The record

| option | outcome |
|---|---|
| A population and a journey in every attempt | Not built. It costs bytes and time in runs without populations, and changes every constructor of `Attempt` |
| One summary record per journey, from the generator | Not built. The checker would repeat the generator's opinion |
| A `sender` record before each attempt, and a start and an end per journey | Kept. A run without populations writes none of them |

The end record says only why the rider stopped. The checker counts the answers of each step itself, and an end that they contradict makes the run invalid. It keeps one small
object per open journey. A journey stays in one history, so the summaries of hosts are sums.

## Wrong verdicts, and the rule that prevents each

The figures are from synthetic histories in `PopulationTest`.

| case | the share of sent requests says | rule |
|---|---|---|
| Journeys of ten requests fail at their third | 67%: `degraded` | A collapse compares answers with the offered load, the starts times the journey's length: 20%, `collapsed` |
| Every rider waits 2 s in a room, and all finish | Under 20%: `collapsed` | The same rule gives about 100%, so `degraded` |
| The polls of that room | Six times the load, so `recovery` would not apply | Excess load is judged on the offered load too |
| 3% of reads are lost, in journeys of ten | Over 95%: `recovered` | Journeys are a class of their own that must recover |
| Bots are answered, people are not | Nearly 100% | Each population must recover |
| Bots are shed, people are answered | 17%: invalid before the trigger | `unwelcome` riders count only as load |
| Trains sell out, so no booking is sent | Invalid: bookings are too rare | Five completed journeys are the evidence instead |
| Journeys outlast the run | 100%: `recovered` | Invalid, since nothing tested the last step |
| A room holds its riders until the run ends | No journey lost | A rider who is still refused at the end is lost |

**Journeys count by their start.** By their end, a collapse that ends all long journeys leaves a period with no success, in which a few chance losses fail every
window. By their start, the pre-trigger level is too low, since those journeys meet the trigger. So the level is the pre-trigger goodput of requests to the power of the
journey's length. Counting by the end was rejected on this reasoning, and not measured.

**A waiting room that has not emptied is not recovered,** although it may complete more purchases per second than before the trigger. Its riders are still being refused. A scenario that
expects a long queue needs a longer `recovery_window`.

**A wrong guess.** The first format left journeys that began before time zero unrecorded. With journeys of a minute and a fault at 20 s, those are most of the
journeys that the fault hits. They now have a start record with the number of requests that they skipped, and are left out only of the time to finish and of the offered load.

**A second one.** A population without a journey was taken to be open loop. But its riders can refresh and poll too, so in a collapse their refreshes counted as excess load, and `recovery`
did not apply. The `sender` record now marks every request that follows an earlier one of its rider.

## The least possible loss

A bound over all sent requests is true of that run, but a control that invites more polls would raise its own bound and look better. The bound now counts only
requests that depend on no reply. The others still load keys, share calls and sell seats, so that it remains a bound. In the simulation above it was 294 for both control sets, against a
loss of 917 with controls on. Where trains sell out it still varies a little: from 78,025 to 78,114 over three control sets of `on-sale`. It is weak for bookings, since a journey's booking is never its first request. A bound on lost journeys was not attempted.

## Riders that differ

Timeouts, exemptions and the amplification bound now follow each population's own settings. Before, a bot that never hedges would have broken `shed_latency` at a paused gateway, because the
scenario's cooperative riders could have hedged.
