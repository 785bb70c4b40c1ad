# Log records that wait for a sync

A node hands each log record to the log's thread, and applies the entry as soon as the other two replicas have synced it. The limit on unapplied
entries therefore does not bound these records. A leader sends a follower at most 8 MiB unacknowledged, but per arc, and a node has about a hundred.
The only other bound was time: after one second the node reports a stalled disk, and loses its traffic.

`UnsyncedLogTest` hangs one log and writes 56 MiB in 560 ms. All of it stayed in memory, whether the node led or followed.

The limit is now a 16th of the heap, and at least two of the largest batches. Above it, a leader refuses writes with `OVERLOADED`, and a follower drops
appends, as it does when it cannot apply them. We did not pause the peer's connection, because it also carries read probes and heartbeats.
A checkpoint may exceed the limit once, by the unapplied entries that it stores again.
