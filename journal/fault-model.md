# One fault model for both runtimes

## Problem

A delay of 8 s that is in effect for 1 s lost 101 requests on real processes and 889 in the simulation. Each runtime had
its own delay. Reading the two side by side showed three more differences:

| case | real processes | simulation |
|---|---|---|
| A delay ends | Held frames leave at once | Frames keep their arrival time, and later ones queue behind them |
| The sender is killed or paused during a delay | Held frames are lost, or wait | They arrive |
| A connection attempt to a partitioned or paused node | Fails after 1 s | Succeeds |
| A handshake during a delay | Not delayed | Delayed twice |

## Options

- **Frames keep their arrival time, in both.** This is what `tc netem` does. But the fault then outlasts its confirmed
  removal by up to its latency, and every verdict counts from that removal. Not built.
- **A decorator around `Transport`.** The accepting end of a socket learns its peer's index only from the handshake, and
  HTTP replies do not pass through a transport. Not built.
- **One class that both connections call.** `NetworkFaults` needs only an event loop, so the simulation runs the class
  that real processes had. It gained a queue for each destination, which a delay on one link needs. Chosen.

The handshake is still written twice, since one is bytes and the other an event. `LinkEquivalenceTest` runs the same
scripts on both, and `RuntimeEquivalenceIT` compares the loss of each fault on a whole chain.

## Result

The scenario above now loses 53 requests on real processes and 44 in the simulation with controls on, and 2,104 and
2,099 with controls off (one run each, commit 0b14a35).

Three tests had relied on the old simulation. One asserted that frames outlast a delay. One connected to a paused server.
The planted bug that bypasses a replica's start-up gate needed a connection to a partitioned peer, so that peer is now
silenced by a long delay instead.

## Adding a fault type

Java 17 has no exhaustive switch over a sealed type. `Fault.type()` therefore returns the checker's enum, and node commands
call a handler interface. A new type that acts on nodes changes `FaultType`, `Fault`, `FaultReader`, `FaultInjector` and the
schema. The compiler then lists the switches of the random generators and the checker that must decide about it.
`NodeConditions` travels whole from the injector to `RunningNode` in both runtimes, so no cluster, command or process class changes.
