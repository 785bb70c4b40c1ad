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
  instead, and each one's duration counts from its start, which bounds the delay of a write.
- We guessed that 8 ms would cover a first attempt. On a machine loaded to twice its cores, 90% of reads conflicted once, so the
  first hold now adapts to the observed duration.

## Writes

Two-phase commit runs from the log of the home arc, one transaction at a time, so there is no deadlock and no lock table.

- Prepare and finish name the extent that they expect, which is checked at apply. Otherwise a piece that splits just before an
  abort has a child that never hears of it, and a delayed prepare locks that child for good.
- For the same reason a deposed coordinator must not prepare a piece that was split from its own arc afterwards.
- The first version admitted one write per transaction, and every waiting write logged its payload again for each. Concurrent
  batches fell from 450 to 2.5 a second after a split. Waiting writes now share one transaction.
