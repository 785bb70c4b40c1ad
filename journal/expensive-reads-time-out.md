# Expensive reads ended with UNAVAILABLE

**Found by** independent testers, without any fault. `ExpensiveReadTest` has all cases.

## Many large readers got 503 instead of 429

**Cause.** After 1.5 s without memory a node answered `UNAVAILABLE`, so that the client would retry. The client reported that code at its timeout.

**Fix.** The native code `NO_READ_MEMORY` is retried in the same way, and becomes `OVERLOADED` at the timeout. Answering `OVERLOADED` at once would fail reads that a retry serves. Older clients still get `UNAVAILABLE`.

## Reads of 300 KB from 16 partitions timed out

**Cause.** Each partition had an equal share of 2 MiB. If one exceeded it, the read reserved 32 MiB and scanned one partition at a time, so few such reads ran at once.

**Fix.** `ReadAttempt` scans those partitions again, with what the others have left.

**Cost.** A result that exceeds the whole reservation can take further round trips before it gets the next one.

## A shallow read above millions of deeper documents always timed out

**Cause.** A scan could end only at a selected document.

**Fix.** From format version 6, a long scan ends after 90% of the remaining timeout of its call with a `ScanResult.Suspension`, whose boundary becomes the cursor. The partitions of a split root suspend their scans
every 200 ms. The coordinator resumes them until that deadline, or for 400 ms after two conflicts. A first version without that resumption ended reads after 125 ms that had been complete before.

**Cost.** Only deeper documents may follow such a cursor, so the last page can be empty. To rule that out in bounded time, the store would need an index by depth. A read that 0.3.0 answered in the last tenth
of its timeout, or at the end of a commit pause, now gets such a cursor.

## The first version of the suspension broke other reads

**Found by** an independent tester.

| Symptom | Cause | Fix |
|---|---|---|
| A gateway of 0.3.0 got an error for a scan of 2.5 to 5 s, and a newer one an inexact cursor | Scans were suspended after half of the timeout, for every client | Only a read that states its remaining timeout is suspended (`SkipDeadline`), and as late as possible |
| Six shallow subrings of a written split root got `UNAVAILABLE` | Long scans ran only in sequential attempts, and each request had its own 200 ms, so an attempt outlasted its commit pause | A parallel attempt runs them, with one request for each partition and step. The request states the remaining time. After it, all unfinished scans share one slice. |
| Four shallow readers of an idle split root got 429 | Each sequential attempt reserves 32 MiB | The parallel attempt reserves 2 MiB |

**Cost.** A read of 256 KiB to 2 MiB across partitions asks for a first commit pause of 128 ms, which its validation ends as before. Concurrent shallow readers of a split root can still time out
on nodes without spare processor time: [hedges and polls repeat their scans](repeated-shallow-scans.md).

**Tests.** `ExpensiveReadTest` and `SlicedScanTest.expiredScansEndAfterTwoSlicesAndContinueAtTheirSuspensions`.
