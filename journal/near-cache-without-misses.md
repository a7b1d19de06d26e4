# A near cache that stayed empty

Found by a model tester. A booking node that started beside a warm cache tier kept no near cache, so the loss of a cache node cost a query for every popular key.

Its size is a share of the entry counts that cache nodes report, and only a miss reported one. A booking node that has no count of a cache node now asks for
it after a hit. The test is `ControlFeedbackTest.nearCacheRefillsBesideACacheTierThatNeverMisses`.

Cost: two new messages between nodes, once for each cache node after a start or flush.
