# Repeated chunks kept a move on a slow link from ending

**Found by** an independent tester, without any fault.

**Symptom.** With documents of 4 MB and 20 Mbit/s on each connection, `node replace` had sent 284 MB after 70 s, and 8 of the arc's 24 MB had been stored.

**Cause.** `SnapshotReceiver` repeated a request after 1 s, although its chunk was arriving. Each repetition queued another copy, so each chunk was later than the last,
until every transfer was aborted.

**Fix.** The time during which frames of the source arrive on the bulk connection does not count towards that second. The reports are those of
[large log entries](large-write-deposes-leader.md), which also lists the twins.

**Cost.** The receiver cannot tell which message is arriving. So on a connection that other frames occupy without a gap, a lost request is repeated after up to 26 s.
That bound is below the 30 s after which the source closes a transfer. A chunk that needs longer, with the frames before it, is still repeated: 4 MiB at 1.3 Mbit/s.

**Test.** `SlowLinkTest.chunkIsRequestedAgainOnlyAfterItStopsArriving`. The move also ends on real processes.
