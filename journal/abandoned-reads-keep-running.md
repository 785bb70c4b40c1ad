# A node went on coordinating reads whose calls had ended

**Found by** CI: `MaximumLoadIT` failed on a loaded machine, because `reads` rose on a non-owner while the workload was suspended.

**Cause.** A `ReadRound` ended only with a result or after eight attempts. A sequential attempt of 100 subrings over 72 partitions sends thousands of requests. With temporary logging, rounds
ran for 20 s under a client timeout of 10 s. The hedges and repetitions of a call also ran on after another node had answered it. They paused commits and held the memory that the waiting reads needed.

**Fix.** From format version 6, a read across arcs or on a connection for large results states the remaining timeout of its call and has a `cancellationId`. When the call ends, the client sends `CancelRead` for each
pending attempt. A round, a long scan and a wait for memory end after a cancellation, at that timeout, or with the connection. A deadline alone would leave the hedges of an answered call running.

**Test.** `AbandonedReadTest`.

**Cost.** Two optional fields in such reads, and one request for each abandoned attempt. The rounds of a client of 0.2.0 or 0.3.0 end early only with its connection.
