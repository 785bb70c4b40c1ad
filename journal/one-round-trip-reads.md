# Reads in one round trip

At 240 nodes, page p99 was 31 to 94 ms against a budget of 15. We blamed the number of packets, and planned to merge commit notices, heartbeats and TCP
acknowledgements into other frames; by our count that was 12% of the packets.

A control experiment refuted that. A program that only forwards a UDP packet from the client to one machine, to a second, and back the same way
had a p99 of 14 to 18 ms on *idle* machines, and of 12 to 14 ms beside the peak traffic of 12 nodes, whose pages took 14 to 15 ms. The tail is that of waking
virtual CPUs and tunnels, four times in a row. Arcstore added 1 to 2 ms, so only fewer sequential hops could help. The packets were left alone.

## The protocol

The leader's probe has to be answered after the read *began*, not after it reached the leader. So the client can send it, at the same moment as the read.
The leader answers at once, with its term and the token of the witness's seat, and the client compares both with the witness's answer. It is still
four messages and two nodes, and still no clock. A lease would save two more messages, but would make a promise depend on a clock.

A follower cannot do this, because it needs the witness's log index before it reads. It confirms the read itself, as does a leader for which that one witness
is not a quorum. After a mismatch or a late probe the client sends an ordinary read, and takes whichever completes first.

Of the two followers, the client probes the one with the lower recent latency. This was not measured by itself.

## Measurement

24 nodes on 12 virtual machines, 18,000 pages/s with writes from six more, small documents, TLS. The clients alternated against the same running nodes, 30 s each
after 30 s of warm-up. There were two runs of each.

| Witness probed by | Page p50, ms | Page p99 of each generator, ms | Over two nodes | Bare p99 of one and two round trips, ms |
|---|---|---|---|---|
| Leader | 4.8 to 5.1 | 14.2 to 16.0 | 0.41% | 6.6, 11.2 |
| Client | 2.4 to 3.2 | 7.7 to 9.6 | 0.07% | 6.9, 12.2 |
| Leader | 4.5 to 5.7 | 12.2 to 15.0 | 0.27% | 7.0, 12.1 |
| Client | 2.2 to 6.2 | 6.2 to 7.7 on four; 19 and 80 on two | 0.03% | 10.2, 12.9 |

The two slow generators of the last run also sent late, by 3.5 and 37 ms at p99, against under 1 ms for the others.

The client pays: a generator used 0.67 cores instead of 0.60. Its probes are also single requests, where a busy node puts many into one message. So a client uses
this path only while its mean read latency is at least 2 ms, and fewer than four requests are in flight on either connection. A saturated connection keeps the batched path.

1,500 simulator seeds with 26,615 such reads passed, and two planted bugs, which ignore the term and the token, each produce a stale read.

## Any two voters

The claim above, that a follower needs the other log's index *before* it reads, was wrong. It needs it only to know how long to wait, and for nearly every root
there is nothing to wait for. So it can answer first and let the client check. This matters because reads that follow the leader cannot leave a slow leader: 20 ms of delay on one
node held page p99 at 48 ms, two of its round trips.

The follower waits for the entries of the root in its own log, and names the index that it had applied before the scan. The probed voter names the highest index in its log that
affects the root or changes the arc. The client accepts the result if that is not higher, and if the two incarnation ids are a quorum.

**Why this is safe.** Suppose that the result misses an affecting entry that was committed before the read began. Take the first affecting entry above the reader's index. Memberships
are affecting entries, so none lies between the two, and the entry was committed by a quorum of the reader's applied membership, or of a joint one that contains it. That quorum shares a voter with
ours. Both of our logs were inspected after the read began, and an instance keeps a committed entry for as long as it keeps its incarnation id. The reader has applied all affecting entries that it held, so the
probed voter has this one, and names an index that is at least as high. In the other direction, the result has only applied entries, which every later quorum finds in the same way.

| Condition | How it holds | Scenario or planted bug |
|---|---|---|
| Uncommitted entries count | Both searches start at the end of the log. A reader with one probes by itself, since the answer can carry the commit index. | `IGNORE_PROBED_LOG`, `IGNORE_READER_LOG`; seeded runs find both |
| A compacted or unsearched prefix counts | The voter does not know the reader's index. It searches down to 32 entries below its commit index, and never names a lower index than that. | A reader that lags by 100 entries |
| Both halves of a joint membership | The reader names only ids that complete a quorum with its own. | Seeded runs |
| A later membership | It is an affecting entry. | A write that only the new owners have |
| An old or empty disk | It has another incarnation id. | `ACCEPT_PROBE_OF_OLD_DISK` |
| Locks | The barrier passes only without one. A later lock is an affecting entry above the index. | The existing barrier |
| The index is that before the scan | The index at the reply could cover an entry that the scan's snapshot lacks. | By argument only |
| A node of protocol 4 | It ignores the position and answers with the index 0, which confirms no follower. | `ProbeTest`, `scripts/check-upgrade` |

The probe first carried the root. That would have told a token with prefixes whether any other root was just written, and the root of a deep prefix is not under that prefix. It now carries
the start of the first scan, which is authorized like the scan.

**Cost.** The client now always probes, up to 64 pending requests on the reader's connection. The limit was 16 at first: a node with 20 ms of delay exceeded it at 750 pages/s, and so got
the path with two round trips exactly when that hurt. Three nodes and the generator shared four cores of a machine with a load average of 60, with TLS. Runs alternated, and the JIT compiler is in the figures.

| Load | Server CPU per page before, µs | After | Page p50 before, ms | After | Generator's cores before | After |
|---|---|---|---|---|---|---|
| 2,250 pages/s with writes, 20 clients; two pairs | 716; 680 | 701; 651 | 1.46; 1.46 | 1.15; 1.07 | 0.85; 0.82 | 0.94; 0.81 |
| 1,200 pages/s with writes, 100 clients; one pair | Void: overloaded, 41% of the pages failed | 846 | | 1.06 | | 0.59 |
| 12,000 pages/s, read-only, one client; one pair | 95 | 88 | 1.30 | 1.10 | 0.73 | 0.78 |

Page p99 was 10, 29 and 8 ms before, and 18, 12 and 9 after, in the first and the last row; a few seconds in which the whole machine stalled decided it.
