# Staleness is checked at the write

## Problem

Found by a model tester. Responses are collected for one loop iteration and written together. A gateway that was paused between the two steps delivered 200s that were over 2 s
stale, with a small `age_ms`. A client that adds its round trip rejects them, but `curl` does not.

## Options

| option | why not |
|---|---|
| Write each response at once | One system call per response, and the gap remains |
| Encode the responses only at the flush | Encoding a batch is most of the iteration's work, so a pause would still fall before the write |
| Close the connection if any response in the batch has expired | Over HTTP/2 that loses every open request of all its riders. A read can be served with 100 ms left, and a throttled gateway stops for that long |
| Replace the response by a 503 | Its HEADERS frame may have changed the HPACK table, on which the later frames of the batch depend |
| **Remove the expired DATA frames, and reset their streams** | Chosen. HTTP/1.1 cannot skip a response, so it closes |

## Design

A `Response` has an expiry. `WriteBatcher` runs a check as its last step before the system call, which reads the clock once per batch. The same check covers a body that waited
for flow control, which had the same fault. Removed bytes return to the connection's window, since the client will never acknowledge them.

The expiry is the request's start, less the age, plus `max_staleness`. A first draft used the current time in place of the start. That is wrong if the pause falls between
measuring the age and reading the clock. The start is never later than the measurement, and gives the same limit that the rider applies.

An injected `delay` stands for the network, so the check comes before it.

## What remains

A pause between the check and the system call, and bytes that a full socket has not taken. The first is microseconds wide in place of an iteration.

## Tests

Two cases of `Http2ServerSessionTest` and one of `ConnectionLimitsTest` failed before.
