# Expensive reads ended with UNAVAILABLE

**Found by** independent testers, without any fault. `ExpensiveReadTest` has all three cases.

## Many large readers got 503 instead of 429

**Cause.** After 1.5 s without memory a node answered `UNAVAILABLE`, so that the client would retry. The client reported that code at its timeout.

**Fix.** The native code `NO_READ_MEMORY` is retried in the same way, and becomes `OVERLOADED` at the timeout. Answering `OVERLOADED` at once would fail reads that a retry serves. Older clients still get `UNAVAILABLE`.

## Reads of 300 KB from 16 partitions timed out

**Cause.** Each partition had an equal share of 2 MiB. If one exceeded it, the read reserved 32 MiB and scanned one partition at a time, so few such reads ran at once.

**Fix.** `ReadAttempt` scans those partitions again, with what the others have left.

**Cost.** A result that exceeds the whole reservation can take further round trips before it gets the next one.

## A shallow read above millions of deeper documents always timed out

**Cause.** A scan could end only at a selected document.

**Fix.** From format version 6, a long scan ends after half of the timeout with a `ScanResult.Suspension`, whose boundary becomes the cursor. The partitions of a split root suspend their scans
after 200 ms together. The coordinator resumes them until half of the timeout, or for 250 ms after two conflicts. A first version without that resumption ended reads after 125 ms that had been complete before.

**Cost.** Only deeper documents may follow such a cursor, so the last page can be empty. To rule that out in bounded time, the store would need an index by depth. An older client gets a refusal instead,
also for a scan that would have ended within its timeout.
