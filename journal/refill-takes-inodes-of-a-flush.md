# The ballast took back the inodes that it had released for a flush

`FullManifestTest.compactionSucceedsWithOneInodePerTableAfterARestart` failed once on a saturated machine: for 31 s no compaction succeeded, and by its log no table was written.

About 400 repetitions did not show it again, with busy cores or with random delays in the store's threads. One of them made no progress for a minute and left no thread dump, so that hang is unexplained.
A wrong guess was that the test's own requests keep the flush from looking abandoned; its request waits for the flush instead.

A delay of 1.1 s between the release and the flush did make the flush fail. At a hidden limit, `DataDisk` refills the inode ballast once a second, and took the released inodes.
A starved thread has that delay, and so does every repetition after a failed request, which waits a second in `awaitFailedFlushes`. **That this caused the failure is probable, but not shown.**

The ballast is now not refilled during a repeated flush, or for a second after it. `lateFlushKeepsTheInodesThatWereReleasedForIt` fails without that, and the first test now prints the last failure.
