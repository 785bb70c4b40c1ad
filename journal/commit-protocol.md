# One commit protocol for roots and partitions

## The problem

A checkout changes a seller and a shopper, and a batch was atomic in one root only. The protocol for the partitions of a split root ran one transaction
at a time and locked the whole root, so splitting a seller made its sales slower. Extending it to several roots would have serialized them all.

## The design

A *part* is the statements of a request in one root and one arc. The client picks one part as the *decider*, by preference that with a counter in a split root.
In each root one part is the *primary*, whose entry makes the transaction visible there, and the others are *secondaries*.

1. **Prepare.** The other parts evaluate in parallel. Each stores an *intent* with its changes and locks, and votes.
2. **Decide.** The decider evaluates last, and logs its changes, the result and a *commit row* in one entry. It takes no lock, so its counter pipelines.
3. **Finish.** In each root the primary applies its intent, and then the secondaries do. The client gets its result after all of them.
4. **Forget.** The commit rows are deleted, that of the decider last.

An abort has no record. The holder of an old intent asks the decider, which knows its running attempts and its rows. The package `node.transaction` lists the class of each role and the invariants.
A plain write is a decider without other parts, so both extend `DecidingPart`, and every part shares the waits of `LeaderPart`.

## Decisions

### A transaction is a write with a header

A request type of its own would have needed copies of the rules for retries, low watermarks, deadlines, relays, positions and admission. `TransactionHeader` adds only the decider and the positions that the client has seen.
A batch of release 0.3.1 names no decider. The arc of its root then decides, with a part that can be empty, because its retries go there.

### Intents and commit rows are state of the arc

| Option | Result |
|---|---|
| Hidden rows, with a copy in memory | The first plan. The copy would have to be rebuilt at a start, from the chunks of a snapshot, and after a salvage. A damaged or lost key range would also take locks and decisions with it, differently on each replica. Not built. |
| Inside `ArcState`, as the old protocol does | Every batch of the store would write all open intents again. Not built. |
| **A metadata key for each, and the header of a snapshot** | Chosen: `TransactionRows`. They follow the path of the write results. A row that ends before the next batch is never written. |

So their two key families were deleted before any release.

### A repeated prepare votes again

In the model a second prepare conflicts with the intent of the first. But a router repeats any call that takes 100 ms, through a follower, and the refusal of the copy could arrive before the vote. On a slow disk no attempt would end.
Replacing the intent is unsafe, since its vote may already have been counted. So the copy evaluates under the existing locks and returns the same id. A copy that comes after the finish gets a new id, which no row lists.

### Conflicts

A request that holds other locks waits 20 ms for an older one, and then its decider starts another attempt with the same age. After 1 s the client takes over. Plain writes and older transactions wait.
A waiting request keeps its position in the queue while it loads documents. Otherwise a stream of conditions on one document would starve every write to it.

A failed part stores nothing, and the other intents are aborted when the failure is proposed, not when it commits. A transaction without a write or a key has no commit row: its intents are aborted after the decision.
A failure waits for all votes, because the vote of the key overrides it. A fence or a full disk in another part is recorded like a failed condition, so the refusal is final.

### The finish of a large patch

The pending state takes no patch. Resolving it with `PatchResolver` could race with a repeated finish, and would then stop the node at a changed base version. So `FinishStep` is a part whose statements are the patches,
and gets loads, worker threads and the handling of damage from the evaluator. A patch whose base an accepted loss has removed is dropped.

### Splits and fences

Both are refused at apply while an intent is in their way, since one can be unapplied when they are proposed. Before a split the leader refuses new intents for 1 s in every 4 s. A prepare must not wait instead:
its attempt can have another intent in the same arc. Commit rows go to the child with their owner, but all children inherit the results. So a retry at the parent, which finds a result and no row, must not conclude that the transaction has finished.

## What we got wrong

- We asked the router for the arcs that cover the subtree of a delete. Inside one child of a striped collection only one stripe overlaps it, so the router saw a gap forever. One of the first 120 seeds found it.
- We expected the seeds to pass without any change to reads, because batches across partitions had been refused. 4 of 120 showed half of a batch. [pages-beside-intents.md](pages-beside-intents.md) has the remedy.
- Nothing deleted the commit row of a primary whose decider had lost its own in an accepted loss. `IntentResolver` now watches those rows too.
- A decider kept its turn in the `WritePacer` until the finishes, which can need one. The turn now ends with its entry. A script with documents of 128 KiB passed without this change, so it has no test.

## Tests

`CommitFaultTest` delays each of 10 messages of a checkout during each of 7 faults, or alone, and delivers it after the end. The other scripts extend `TransactionScenario` too, except for `TransactionUpgradeTest`.
`PlantedCommitBug` has 26 defects, among them those of the model, except for pages, the feed, the restore and an entry time that decreases. [checking-transactions.md](checking-transactions.md) describes the seeds. `TransactionsIT` kills the decider's leader during a sale.

## A first measurement

100 buyers of one item, each with a key, an increment and two creates of 200 bytes. Three nodes and the client shared four cores, on a machine with a load average of 80 to 90, so these are no results for the targets. There were no pages, and no request failed.

| Case, 8 s each after a warm-up | Checkouts/s | p50 | p99 |
|---|---|---|---|
| Unsplit seller | 2,065 and 2,768 | 43 and 35 ms | 148 and 69 ms |
| Seller in 6 partitions | 1,700 and 1,741 | 50 and 53 ms | 185 and 146 ms |
| A second hot counter, in another root | 115 | 883 ms | 1,379 ms |

The second counter is locked for three commits, as the design predicted. Nothing was profiled. Known costs are one call and one entry for each step, and two decodings of each position in `PartPlan`.

## Afterwards

[enabling-change-sets.md](enabling-change-sets.md) describes what the old tests found, and [open-items.md](open-items.md#change-sets) what remains.
