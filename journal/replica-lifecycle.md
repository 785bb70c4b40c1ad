# A durable lifecycle for replicas, and restarts of processes

Four bugs had one cause: log records named only an arc, creation and deletion went only to the lazily flushed store, and recovery guessed the rest. Three are in
[simulator-bugs.md](simulator-bugs.md). In the fourth, an empty replica synced the term of its vote and never read it back.

## Decisions

The alternatives were compared by counterexample, and not built.

| Question | Rejected | Chosen |
|---|---|---|
| When is a destruction logged? | At once. A crash could then keep it and lose the topology that caused it, and former owners of the controller would vote as empty replicas for a stale one. | After a flush of the store. The log never claims more than the store, so the store needs no generation. |
| Who replays a split? | The recovery. Applying can wait for a repair. | The parent, later. The child's creation names the split, and checkpoints include the waiting child. |
| How does a restarted process know its term? | A sync before each vote, which adds one to every failover. | A new term raises the watermark to an append that is not yet durable. A process killed before that sync distrusts its disk. |
| Are votes stored? | A record for each. | No. A replica does not vote in the term that it loaded. |
| What names the watermark file? | The data directory. A node could run on an empty directory, and later be trusted on its old one. | The cluster id and the node id. |

A child takes the token of its parent only if no earlier process can have applied the split. Otherwise it might replace a child that acknowledged entries with that token.

## Tests

`ExhaustiveRecoveryTest` runs about a million recoveries in 8 s. It found one bug that 1,500 seeds had missed, before those damaged logs: a child whose creation
record was lost dropped its entries and reported too low a bound.

The 23 regression seeds passed with the fixes of their bugs removed, so they are gone. Seeds rarely found these bugs because the other replicas mask a local
loss. `DurabilityMonitor` now checks each node against its own acknowledgements, and a quarter of the seeds aim moves, splits, delays and restarts at one replica.
We did not measure the two apart.

| Planted bug | Seed that first found it | Failing seeds of 1 to 1,000 | First |
|---|---|---|---|
| Forget the term of a recovery | 7,836 | 242 | 2 |
| Forget the term of an empty replica | None | 82 | 5 |
| Drop a parent's log before its split is durable | 10,234 | 16 | 23 |
| Delete a replica by a stale topology | 75,714 | 11 | 36 |

The first monitor was too strict, in 4 of 3,000 seeds and then 3 of 30,000. It now exempts:

- a child that acknowledges the index of its split, or votes in a term near that of the split, which belong to its parent;
- the children of a damaged parent that is repaired past an unreplayed split, and a replica that has discarded its state for a snapshot. These must report their loss.
