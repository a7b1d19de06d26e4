# Deleting the lock files stopped a shard

Found by a model tester. After the empty `.lock` files were deleted, bookings got 504 and `status` advised freeing disk space.

**Cause.** The check for [a replaced directory](store-replaced-directory.md) identified the directory by its lock file alone.

**Fix.** A replica creates and locks the file again if the directory is the same and every file that it has written is unchanged.
Otherwise it still stops, and `status` now names the restart that this needs.

**Test.** `FileStorageTest.locksDirectoryAgainAfterLockFileIsDeleted`.

**Cost.** One more open file per replica.
