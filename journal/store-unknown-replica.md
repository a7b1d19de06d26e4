# A complaint from an unknown replica ended the leader

Found by a model tester, who sent a relayed complaint from replica 9 with the chain's token.

**Cause.** The index was used unchecked. So was the one in a successor's announcement, which stopped the leader from serving.

**Fix.** A replica ignores both unless they name one of the others.

**Test.** `StoreServiceTest.ignoresMessagesThatNameNoOtherReplica`.

**Cost.** None measured.
