# A switch of controls left requests without a reply

**Found by** a model tester, on real processes: `marisol controls` within 0.7 s of the start of a shard's outage left 362 of 26,341 requests without any reply, in 6 of 6 switches.

**Cause.** A switch builds a new service, and closes the timers and connections of the old one once its pool counts no request. The pool counted a request only while it was inside the handler that the
pool wraps. `OverdueResender` holds a request outside that handler, on a timer, so the old service looked idle. A survey for `/v1/capacity` was never counted either.

**Fix.** The gateway counts every request from its entry to its one reply, whatever holds it in between. Counting in the resender alone would have left the survey, and the next holder.
A booking node holds no request outside its pool.

**Cost.** One increment and one decrement for each request.

**Test.** `ControlSwitchRepliesTest` switches a gateway at random during pauses of the other tiers, and requires exactly one reply to each request. Its first version passed on the old code:
it took deadlines from the simulation's clock and not from the node's, so every request was shed on arrival.
