# The feed's polls sustained a collapse

Found by a model tester. With `store.poll_cost: 5`, a 2 s pause of the store left goodput at 0% and the store 100% busy, at 10 requests/s.

A lagging feed is polled up to 107 times a second instead of 16, and polls go before every query. Their own queue then kept every feed lagging.

A poll that is sent only because of a lag is now background work, which needs an idle worker. `PollBudget` promotes such polls while the total stays
within the steady rate, so that other nodes can still stand in for lost relays at a busy shard. A limit on each node's open polls was not built: a slow
link needs overlapping polls, and a large tier would still send many.

The test is `ControlFeedbackTest.pollsOfLaggingFeedsLeaveRoomForQueries`.

Cost: none at the default `poll_cost` of 0. Otherwise a feed may catch up 125 ms later at a busy shard.
