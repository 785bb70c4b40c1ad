# Reads and writes across the pieces of a root

Reading each piece independently can show a later write without an earlier one. The giant seller takes 10,500 writes a second
on a few stripes, and its page must neither starve nor stall them. These options were compared by reasoning; the measurements
of the chosen design are in [giant-roots.md](giant-roots.md).

| Option for reads | Why not |
|---|---|
| Timestamps and multiple versions | Needs clocks or a sequencer, and every unsplit root would store versions for it. |
| One sequencer per root | Puts all of the root's writes back on one leader. |
| Read, then validate | With a write every 95 µs and a round trip of several hundred, nearly every attempt fails. |
| Shared locks in the log | Two synced entries per piece and read. |
| **Validate, under commit holds** | Chosen. |

A hold only stops a leader's commit index. Replication and syncs go on, so a release commits everything at once. Safety rests
on the validation alone, so a hold can expire, be lost in a failover, or be missing on a follower that answers a hedged request.

- Making late readers wait for the next hold lets two readers block each other on two pieces. They join the current hold
  instead, and each one's duration counts from its start, which bounds the delay of a write. [Ranks](split-root-pages.md#many-clients) later made waiting safe.
- We guessed that 8 ms would cover a first attempt. On a machine loaded to twice its cores, 90% of reads conflicted once, so the
  first hold now adapts to the observed duration.

Two later changes concern cursors. A page of 500 asked each of four stripes for 500; it now asks for the expected share plus four standard
deviations, 171, and reads a stripe again if that was too few. A long scan that starts in one piece is an ordinary linearizable read, without
a hold. If it needs a second piece, it is validated as usual, and a conflict repeats it with holds. Neither was timed by itself.

## Emptied pieces

A read may skip an empty piece only if it would learn of a put there from some arc that it does contact.

| Option | Why not |
|---|---|
| Remember the version at which a piece was empty, and only validate it | Built first. It saves round trips but no contact: 1.6 to 4.7 times the latency. |
| Merge an empty piece into its neighbour | Routing, retries, idempotency keys and topology deltas all rely on arcs that only narrow. A stripe has no neighbour in another lane. And the top piece is never empty, because it holds `profile`. |
| Refuse puts with `SPANS_ARCS`, so that clients send them through the home arc | An idempotency key would be recorded in one arc and its retry looked up in another. |
| **Seal the empty interval in the piece's log; only a committed transaction unseals it** | Chosen. Clients do not change. The arc table does not shrink. |

A coordinator notes the home arc's applied index before it asks for the seal. Any transaction that unseals prepares after the seal, so the home arc decides
it above that index. One read barrier on the coordinator's own replica thus validates all seals at once.

- An abort must not unseal. It can be decided before the seal, and its prepare can arrive after it.
- The index of the last decision is not stored. A restarted replica assumes its applied index, which only costs a new seal request.
- The home arc's last version would have been simpler than that index, but with random ids the home arc takes orders all the time.

`SealTest` crashes the home arc's nodes or the piece's after each consensus message of sealing and unsealing, and two planted bugs show that it can fail.
In 2,000 random seeds, reads skipped 27,583 sealed intervals and 619 faults were aimed at these messages; all passed.

## Writes

Two-phase commit runs from the log of the home arc, one transaction at a time, so there is no deadlock and no lock table.

- Prepare and finish name the extent that they expect, which is checked at apply. Otherwise a piece that splits just before an
  abort has a child that never hears of it, and a delayed prepare locks that child for good.
- For the same reason a deposed coordinator must not prepare a piece that was split from its own arc afterwards.
- The first version admitted one write per transaction, and every waiting write logged its payload again for each. Concurrent
  batches fell from 450 to 2.5 a second after a split. Waiting writes now share one transaction.
