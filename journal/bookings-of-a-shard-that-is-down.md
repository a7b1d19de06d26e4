# Bookings queued for a shard that was down

Found by a model tester. With an overloaded booking tier and one paused shard, 1,666 bookings were refused after up to 958 ms: they waited in the tier's queue before
anything looked at their shard. With `failover`, a booking node that has a queue now refuses them on arrival. The test is
`OverloadPatternsTest.bookingsOfAShardThatIsDownAreRefusedBeforeTheQueue`.

Cost: a booking whose shard would have returned during its wait is refused too.
