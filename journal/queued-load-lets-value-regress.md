# A cached value went back to an older one

Found by a model tester. With two instances on one Redis, one returned a row's new value, and then for a whole TTL a value that had been read 200 ms earlier.

**Cause.** A blocking load was dated by its submission, not by the end of its wait for a thread. The older value therefore had the later date.

**Fix.** `QueuedLoad` dates the load just before the loader runs.

**Test.** `LookAsideCacheTest.queuedLoadSupersedesAValueThatWasReadDuringItsWait`.

**Cost.** None known. A wait inside the loader, as for a connection, is still invisible to the cache.
