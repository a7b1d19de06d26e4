# A feed message with too few shards ended a node

Found by a model tester, with the chain's token. A `PollRelay` without versions ended a booking or cache node, since `ChangeFeeds` indexed it by its own shard count.
The shard of a relayed reply and the leader of a status were used as indexes too. All three are now checked. The test is
`ChangeFeedsTest.ignoresShardsThatTheOtherSideDoesNotHave`. It costs three comparisons.
