# A resumed gateway executed expired bookings

`BacklogHold` was deleted; see [reset-bookings-have-an-unknown-outcome.md](reset-bookings-have-an-unknown-outcome.md).

**Symptom.** Found by a model tester. After a 6 s pause, all 1,433 expired bookings of an h2c client without `Request-Sent-Ms` were saved,
and the amplification was 1.30. On HTTP/1.1 keep-alive connections 800 of 800 were, half of them abandoned.

**Cause.** A whole backlog was dated by its newest byte. And `epoll_wait` returns nothing after `SIGCONT`, so an empty iteration consumed
the lag, and the next took its input for fresh.

**Fix.** A loop polls again after any wait of over 50 ms. Only the request that ends a socket's input gets the age of the newest byte; the
others date from the last time that the socket was empty. After a backlog of 32 KiB, so does the input of the next 50 ms, which waited in
the client. Interpolating by position would execute expired requests that came in a burst.

**Tests.** `NodeMainIT.refusesABookingThatExpiredWhileTheGatewayWasStopped`, `ConnectionLimitsTest.datesAnHttp2BacklogFromTheStartOfAPause`,
`ArrivalEstimatorTest`.

**Cost.** After a pause that exceeds the timeout, an h2c client without `Request-Sent-Ms` also gets 503 for the requests of the pause's end,
which had time left.

## A reset later in the backlog

Found by a model tester. A booking that still had time left was executed although its client had reset the stream during the pause.

**Cause.** A poll reads 64 KiB of a socket that holds up to 256 KiB, and a request waited only for the rest of its own read.

**Fix.** After a lag, `BacklogHold` keeps a connection's bookings until a read empties the socket. A busy socket may never be empty, so the hold also ends after the length of
the lag, or at 4 MiB. Reads are not held: they change nothing, and a gateway that is out of CPU must refuse them at once. A reset that is still in the client's buffer cannot be seen.

**Test.** `ConnectionLimitsTest.dropsBookingThatWasResetLaterInALargeBacklog`.

**Cost.** Such a booking waits up to one more lag. Not measured.

## A reset that was still in the client's buffer

Found by a model tester. With 1,500 requests/s on one connection and a pause of 3 s, the socket held 228 KB and the client another 60 KB. About 80 of 360 bookings that had been
reset were saved.

**Cause.** The hold above ended when the socket was empty, before TCP had delivered the rest.

**Fix.** A read after a lag that is full, or has 32 KiB, sends a `PING`, and bookings wait for its acknowledgement. That follows everything that the client had written before. A booking that
has waited for 1 s, or exceeds 4 MiB of held requests, is refused and never executed. This replaces the rule above. The tester's script saved 0 of 1,111 reset bookings in its three large
backlogs, against 238 of 1,067. Its client had to learn to acknowledge a `PING`, as RFC 9113 requires.

**Tests.** `ConnectionLimitsTest.dropsBookingWhoseResetWasStillInTheClientsBuffer` and `refusesBookingsOfABacklogUntilItsPingIsAcknowledged`.

**Cost.** Such a booking waits for one round trip through the backlog. A client that ignores `PING` gets 503 for its later bookings on that connection.

## A reset that the acknowledgement overtook

Found by a model tester. The JDK's client sent 1,000 requests/s with a 1.5 KB header through a pause of 7 s, which filled its 3.8 MB of kernel buffer. 619 of 774 bookings that it had reset were saved.

**Cause.** RFC 9113 gives the acknowledgement of a `PING` priority over a client's own queue, so it does not mark the end of a backlog. The order was inferred, not captured.
The tester also found that the hold refused an obedient client's bookings late and blamed the `PING`, when TCP's backoff delayed the acknowledgement, and that no metric counted these refusals.

**Fix.** After a pause of over 1 s, the bookings of a backlog that gets a `PING` are refused at once, and so are the connection's further ones until 1 s after the acknowledgement. Only `Request-Sent-Ms`
can show that one was sent after the pause. Every refusal of the hold counts as a shed. The script saved 0 of 773. In the second script, the first refusal came 5 to 23 ms after the resume, against 1,001 ms.

A first version went by the loop's lag, which adds up while input is unread. At 0.03 cores it refused 428 of 980 bookings. A pause is now a gap between two reads of the connection: `executesBookingAfterALongLagThatHadNoLongPause`.
At 0.1, 0.06 and 0.03 cores, one run on a busy host then refused 15 of 1,524 that way, and answered 917, against 727 of 1,578 without the `PING`.

**Test.** `ConnectionLimitsTest.refusesBookingsOfALongPauseThatTheAcknowledgementMayHaveOvertaken`. The pause of `dropsBookingThatWasResetLaterInALargeBacklog` went from 1 s to 300 ms, so that it still tests the hold.

**Cost.** Those bookings get 503 even if their timeout exceeds the pause and nobody reset them: about 300 in a pause of 5 s at 2,000 requests/s, of which a gateway without the `PING` saved the 140 in its socket.

**Still open.** HTTP/2 has no frame that every client orders behind its resets, so only a refusal is safe. A gateway that is out of CPU has shorter pauses and full sockets all the time, and must serve
bookings before reads. So a pause of up to 1 s keeps the hold. A client that fills both kernels' buffers and resets within such a pause can still have a booking executed, and so can one that needs over 1 s to send its queue.
`dropsBookingOfAShortPauseWhoseResetFollowsTheAcknowledgement` is expected to fail.

## A read that exactly filled the buffer

Found by reading the code, and not seen on real processes. A full read was taken to have left input in the socket. If it had not, the connection's next requests were dated from before the idle time, and could be refused as expired.

**Fix.** A poll over 50 ms later that does not read the socket shows it empty, unless the server lagged or had stopped reading it.

**Test.** `ArrivalEstimatorTest.doesNotAgeInputByTheIdleTimeAfterAReadThatExactlyFilledTheBuffer`.

## A send time hid a late backlog

A model tester paused a gateway for 7 s behind a link of 3 MB/s. With `Request-Sent-Ms`, 504 of 773 reset bookings were saved, and without it none. The estimator forgets an overflow after 1 s,
and then dates a request at its arrival. `BacklogHold` now also requires a send time that is one whole pause later than the backlog's first. The same script saves 0 of 772.
The test is `ConnectionLimitsTest.refusesBookingOfALongPauseThatArrivesLateWithItsSendTime`, which failed before.

Refusing a whole backlog has a cost, which the same tester measured. With half of 1,500 requests/s bookings, a 5 s timeout and a pause of 1.2 s, about 800 immediate retries were refused after
up to 100 ms, against none. No more bookings were lost.

## The retries of a refused backlog were refused late

**Cause.** That cost. The riders of 900 refused bookings retried at once, the retry budget denied most of them, and those refusals queued behind each other.

**Fix.** A request that was sent after the pause follows the pause's resets in the client's queue, so it marks the backlog's end. A booking of the pause that has `Request-Sent-Ms`, and a
`Request-Timeout-Ms` with [over 2 s left](held-bookings-timed-out.md), now waits for such a request and for the acknowledgement. It gets 503 if that takes 1 s. Any other booking is refused at once, as before. So is one on a connection that is newer than the pause.

| real processes | before | after |
|---|--:|--:|
| Late failures in the tester's scenario, one number for each run | 670, 0, 89 | 0, 0, 0 |
| Its exempt late failures | 845, 845, 859 | 4, 1, 5 |

The JDK's client, with a declared timeout of 8 s and resets after 3 s, had 0 of 1,500 reset bookings saved in six pauses of 5 or 7 s, on links of 3 MB/s to 1 GB/s.

**Tests.** `ConnectionLimitsTest.holdsUnexpiredBookingsOfALongPauseUntilALaterRequestShowsItsEnd`, `refusesUnexpiredBookingsOfALongPauseThatNoLaterRequestFollows` and `refusesAtOnceABookingThatMayHaveFollowedALongPause`.

**Cost.** If no request follows, the refusal comes 1 s later. The rule assumes that a client sends no new request ahead of an earlier reset, and that the connection's send times are of one clock.

**Still open.** A pause of 3 s in the same scenario overflows the socket, so the riders [reset the connection](reset-after-a-long-pause.md) and retry all its bookings at once. On a busy host, 72 to 1,813 of those retries
were refused late in five runs, and 1,545 in one run before the fix. `RetryBurstTest` is expected to fail.

One attempt delayed a rider's first retry at random, by up to the time that it had waited, or a quarter of what was left. The simulated late failures of that test fell from 3,127 to 0, but two real runs still had 115 and 87.
It would also slow every failover, so it was not kept.

## No rule drops only the reset bookings of a short pause

Take two clients that have sent the same backlog and the same acknowledgement. The first has reset a booking, and the reset is still in its own queue. The second has not. Until that reset arrives, the gateway has read the same bytes from both,
and HTTP/2 bounds neither its delay nor its order. So whenever the gateway executes the second client's booking, it executes the first's too. A later `Request-Sent-Ms` is evidence, but the header is optional.
The only safe rule refuses both.

That rule was tried, with the threshold of a long pause at 50 ms. A gateway that is out of CPU has such pauses all the time. Bookings answered by a real gateway at 20,000 requests/s, of about 520, in one run each on a busy host:

| cores | threshold of 50 ms | threshold of 1 s, two runs |
|---|--:|--:|
| 0.1 | 0 | 390, 527 |
| 0.06 | 0 | 23, 547 |
| 0.03 | 0 | 15, 68 |

It refused every booking while it served reads, so it was undone. A client that resets a booking gets no reply, and can read the booking to learn its outcome.

## Bookings after a pause were refused as its backlog

Found by a model tester. A connection was idle for most of a pause, and 85 of 176 bookings that it sent after the resume got 503.

**Cause.** The backlog's first send time was taken as the start of the pause on the client's clock.

**Fix.** The last send time before the pause relates the two clocks. The backlog's first serves only on a connection that has none, where no earlier time is safe to assume.

**Test.** `ConnectionLimitsTest.executesBookingThatFollowsALongPauseWhoseBacklogCameLate`.

**Cost.** One more parse of the header for each HTTP/2 request.
