# A reset booking has an unknown outcome

## Problem

After a pause, a gateway held or refused an HTTP/2 connection's bookings, so that it would not execute one whose reset was still in the client's buffers.
[That rule](expired-backlog-after-pause.md) grew to 252 lines in `BacklogHold` alone, and its entry ends with a proof that it cannot work: until the reset
arrives, a client that has reset and one that has not have sent the same bytes. It caused five of the README's known issues. In a pause of 5 s at 2,000 requests/s it
refused about 300 valid bookings, and their retries were then refused late.

## Options

| option | result |
|---|---|
| Keep the hold | Refuses valid bookings, and still executes some reset ones |
| Refuse every booking after any lag | Tried before: a gateway that is out of CPU answered 0 of 520 bookings |
| **Promise nothing about a reset** | The contract of any HTTP service. A booking has an id, so repeating it gives the outcome |

## What stays

- A backlog is still dated from the start of the pause, so `deadlines` drops what has expired.
- A request is still dropped if its reset is in the same read, which costs one deferred task.
- The `PING` that detects a connection stuck in retransmission backoff has another purpose, and stays.

## Tests

`ConnectionLimitsTest.passesABookingOfALargeBacklogToTheHandlerWithItsAge` failed before, because the booking never reached the handler. The 18 tests of the hold were deleted, four of
them expected failures.
