# Large reads of a striped root failed beside light traffic

**Found by** an independent tester: `read --all` of 24,000 orders always ended with `UNAVAILABLE` while the root got 50 writes a second and the nodes served pages.

**Cause.** Beside pages, a node builds large results at 48 MiB/s. The scans of the later stripes waited for that rate until the commit pause of the first, at most 500 ms, had ended. Every attempt conflicted.

**Fix.** A scan that pauses commits is not paced. **Cost:** such reads yield less to pages; the memory for large results still bounds how many run.

The same tester saw a timeout reported as `TOO_LARGE`. `SplitRootReader` passed on a partition's refusal of its share when no time remained. It now always delegates after that refusal.

**Tests.** `LargeStripedReadTest` and `PagingTest.timeoutAfterAnInternalSizeRefusalIsReportedAsUnavailable`. A first test on six nodes passed without the fix, because each stripe had a leader and a pacer of its own.

## Each stripe returned a full page

**Found by** an independent tester: with 16 stripes and orders of 20 KB, every read of 12 MiB sent over 490 MiB through a link of 1 Gbit/s, and timed out.

**Cause.** A sequential attempt asked each stripe for its whole interval, although the earlier stripes had already shown where the page ends at the latest.

**Fix.** `ScanMerger.clipScanToResult` ends the scan there. The k-th stripe then returns about 1/k of a page, so 16 return less than four pages together.
**Cost:** such a scan no longer shows that an interval is empty, so it leads to no seal.

**Test.** `ScanMergerTest.laterStripesOfALargeReadReturnNothingBeyondTheEndOfItsPage`.
