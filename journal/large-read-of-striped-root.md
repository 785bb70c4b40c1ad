# Large reads of a striped root failed beside light traffic

**Found by** an independent tester: `read --all` of 24,000 orders always ended with `UNAVAILABLE` while the root got 50 writes a second and the nodes served pages.

**Cause.** Beside pages, a node builds large results at 48 MiB/s. The scans of the later stripes waited for that rate until the commit pause of the first, at most 500 ms, had ended. Every attempt conflicted.

**Fix.** A scan that pauses commits is not paced. **Cost:** such reads yield less to pages; the memory for large results still bounds how many run.

The same tester saw a timeout reported as `TOO_LARGE`. `SplitRootReader` passed on a partition's refusal of its share when no time remained. It now always delegates after that refusal.

**Tests.** `LargeStripedReadTest` and `PagingTest.timeoutAfterAnInternalSizeRefusalIsReportedAsUnavailable`. A first test on six nodes passed without the fix, because each stripe had a leader and a pacer of its own.
