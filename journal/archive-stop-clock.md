# `archive stop` dropped the last writes beside a clock that was ahead

**Found by** an independent tester. With one node 20 s ahead, 650 of 2,229 acknowledged writes were not in the archive, and the command reported `has_latest_changes`.

**Cause.** The command compared commit times with its own wall clock, and so did not wait.

**Fix.** The coordinator reports the monotonic age of the last round that published all changes. The command waits for one that began after its own start, and only that sets `has_latest_changes`.

**Cost.** A stop always waits for the next round, which is at most 5 s away. `ArchiveResponse.Progress` has one more field.

**Test.** `ManifestWriterTest.onlyARoundThatBeginsAfterAChangeIsCaughtUpWithIt`. The skewed clock was checked only on real processes.
