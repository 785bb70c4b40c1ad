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
