# Running a user's own service

## Problem

The verdict applied only to the chain. The library's example judged itself with a load tool and an awk script, which
shared nothing with the checker.

## Where to cut

1. A second runner with its own sender. Least risk for the chain, but arrivals, resends, the fault schedule and the
   checks of the host would exist twice. Not built.
2. A proxy that speaks the rider API in front of the service. It adds a hop whose queues become part of the result. Not
   built.
3. One interface, `SystemUnderTest`, for the steps before and after the measured period and for faults. The runner, the
   generator processes, the riders, the history and the checker are shared.

Option 3 was built. To the riders a URL is a gateway, a key is a train with one day, and a critical request is a booking,
so the history format needed nothing new.

## Commands

`stop` must not overtake `start`: with a toggle, that would leave the fault on. Waiting for `start` to exit would hang on
a command that holds a lock until it is stopped. So a `start` that still runs is terminated first. Programs are looked up
before any load, because a misspelled `stop` would otherwise show only once the fault is in effect.

## Health

One probe finds a service that is down, but not one that fails a tenth of its requests or cannot take the rate. The
checker's rule, 99% over the 10 s before the trigger, finds those but only after the run. The gate applies that rule just
before the first fault, and a looser one every second until then.

## https

A timeout closes its connection, so during a fault every attempt is a TLS handshake. The test was a Node.js server with
four workers and a P-256 certificate that answers nothing for 2 s, on the same 8-core AMD EPYC machine. Each cell is one
run, and gives the generator's worst lag where that made the run invalid.

| client | 300 requests/s | 1,000 requests/s |
|---|---|---|
| JDK TLS, one generator | stopped by the health gate | 30.7 s |
| The same, with handshake tasks on a thread pool | 2.4 s | 25.6 s |
| BoringSSL, one generator | 204 ms | stopped by the health gate |
| BoringSSL and the pool | 172 ms | 5.3 s |
| BoringSSL, the pool, and a generator per 150 requests/s, here at most 4 | valid | valid |

The first guess, that certificate checks filled the event loop, was wrong: the pool takes those, and changed little. A
profile then put 68% of the loop's samples in generating the two key shares of the ClientHello, which the JDK does not
delegate. The last row was chosen. Higher rates were not measured with it.

## The seat example on a small machine

Some of its runs were invalid because the host was out of CPU. That rule counts other processes' load too, but the example
alone reached 2.0 cores, half of it in the C2 compilers of JVMs that live for a minute. With C1 only, its peak is 1.1
cores, and 0.7 at `POOL_SIZE=1`. On two cores beside one spinning process, or two that spin half of the time, all eight runs
of both sizes were then valid. Dropping the rule for a user's service was rejected: a local service on an exhausted host
can collapse for that reason alone.

The unprotected surge is still invalid on a 4-core virtual machine, in three runs of three: the generator fell 0.3 to 1.6 s
behind. Its one event loop took 0.34 of a core for the table lock's 1,800 connections a second, or 0.29 with C2, and the surge
has three times as many. So C1 probably makes that case worse. A second generator and `POOL_SIZE=1` were not tried on it.

## The chain as a model of the service

`examples/seat-service/scenarios/table-lock-model.yaml` predicted 13,530 lost requests, and the service lost 13,133.
