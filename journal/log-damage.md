# Damage to the shared log

One flipped bit in a segment or in the manifest quarantined the whole node, so a different bit on each owner lost everything since the last flush. After a
kill, damage to the last group looked like a torn write, and a single node dropped acknowledged writes silently.

## Repair

| Option | Outcome |
|---|---|
| Cut each arc's log at its first damaged entry | Not enough. With entries 10, 20 and 30 damaged on the three owners, all after 29 are lost. |
| Fetch single entries from the peers | Not built. It needs logs with holes in Raft, and does nothing for a single node. |
| Correct single bits with the CRC | Not built. Disks lose sectors, and a torn 4 MiB record would be miscorrected with a probability of 0.8%. |
| A parity block for each group | Not built. Most groups are one block, so it doubles the bytes. |
| **A parity block for 15 data blocks** | 6.7% more bytes. The parity of the open stripe is in a commit block after the last group. |

The commit block is written after the sync and before the acknowledgements, into the page that the next group dirties anyway. It survives a kill without a
sync of its own, so it also tells damage from a torn write. An idle log syncs it within 200 ms.

`LogBenchmark`, three alternating runs on a machine with three times as many busy threads as cores, shows no cost beyond the noise. Its latencies measured the other work.

| CPU per record of 900 bytes | Format 1 | Format 2 |
|---|---|---|
| 35,000 records/s | 2.1, 2.5, 2.7 µs | 2.4, 2.7, 2.0 µs |
| 2,000 records/s | 37, 40, 32 µs | 44, 32, 26 µs |

## What parity cannot repair

The arc of a lost record is unknown. So a node lists the log ends of all replicas every second. A replica whose recovered log reaches the end in a listing
after the damage has lost nothing. Any other remembers a bound of what it has lost, and its vote says whether the candidate reaches that bound.
A recovery stops if the unverified owners are a majority.

- An empty replica counts as unverified, since it may be an emptied disk. In 3 of 2,000 seeds that stopped an arc which had lost nothing: the replica had skipped
  a split by a snapshot, or had discarded its state for one. The second kind now keeps the end of its old log. For the first we chose the operator's command over a silent loss.
- Learners with lost entries first counted too, which stopped an arc needlessly in seed 5175.
- A log whose end is zeroed looks like an old copy. The restart watermark shows both, but treating them as a loss would stop an arc with two old disks and
  one current one. It counts as a loss only with a replication factor of 1.
- The entries after a gap are not used. Damage beyond parity to one arc on every owner therefore loses the writes after the last gap.

## Bad sectors

A block that returns EIO is read once more with direct I/O, because the page cache fails a whole folio for one sector. If that fails too, it counts as an invalid block, and the log names the file.
A flipped last group without a commit block looks like a torn write, but EIO is never one. So two unreadable blocks at the end of the log are reported as a loss.
