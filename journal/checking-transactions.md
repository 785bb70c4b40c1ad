# Checking transactions across roots

## The problem

The history checker took one root at a time. That cannot see a transaction of gets that finds half of another transaction, or two transactions that each miss the other's write.
One order for all calls would be too strict, because a page of one root may miss a transaction that a page of another has shown, until it is acknowledged.

## The design

The same search runs on two views of the history.

| View | Holds | Shows |
|---|---|---|
| Each root | Its pages and writes, and the part of each transaction as one step. A failed transaction counts only in the root of its `operation_index`. | A root is linearizable, a part is atomic, and an acknowledged transaction is visible. |
| All roots that transactions connect | Writes, transactions and their failures, but no pages | Strict serializability |

The first view may keep a transaction with an unknown outcome in one root and drop it in another. So a seeded run ends with a transaction of gets over every document that a transaction has named, which brings the final state into the second view.
A half-applied transaction still escapes if its outcome was unknown, and if its effects were overwritten before any request saw them.

We considered adding each document of a page to the second view, as a read that may have begun at any earlier time. Every such read would be a candidate from the start of the search, so we did not build it.

## Results

- The second view has no pages to prune its search, and we expected it to run out of steps. It did so in none of 1,100 seeds.
- With shared locks that exclude no write, 5 of 50 seeds failed. With reads that ignore exclusive locks, 4 of 50 did.
- One seed of the first 300 with the switch lost a write. A batch across partitions had waited on the old path, and continued as a write of one arc, which skipped the statements of the other partitions and succeeded.
  That hand-over was older than the commit protocol, and had relied on a refusal that the protocol removed. `PlainWrite` now rejects such a write, and `ChangeSetSwitchTest` has the script.

Runs past an accepted loss send no transactions across roots, since a loss may leave those partial.

## On real processes

The fault harness keeps its single roots, and adds two workloads once the cluster has change sets.

**Groups of three roots** share a history. Timeouts of 300 ms leave many outcomes unknown, which would make the search across roots exponential, and could hide a partial transaction. So each write also puts a *receipt* into every root that it changes.
At the end, transactions of gets read the receipts, and each unknown write becomes an applied or a refused one. A write with only some receipts counts as applied, and then fails the check.

**A ledger** has transfers that keep the sum of each root, and that of all stocks, at zero. It needs no versions, so it also checks the files of `arcstore backup`. Each transfer is repeated with its key until it succeeds, so the final amounts are exact.

Defects were planted in copies of the node's jar, for runs of 25 s on three nodes.

| Defect | Violations in the groups | In the ledger |
|---|---|---|
| The result precedes the finishes | 4, in all groups | 0 |
| Writes ignore shared locks | 2, in all groups | 24 |
| A participant ignores the idempotency key | 57 | 0; since then an eighth of the acknowledged transfers is repeated |
| Secondaries are never finished | 7 | 153 |

Four runs without a defect passed, with 92,000 calls in the groups and 25 kinds of faults, one of them from 0.3.1 through its finalization. None had full disks.
