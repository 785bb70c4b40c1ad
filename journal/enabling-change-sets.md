# Making change sets the write path

## The problem

With the feature forced on, 127 of 1,106 simulated tests failed, and one of routing. Each could be a script that waits for a message of the old protocol, or a broken promise.

## Tests on two paths

A cluster logs requests until its upgrade is finalized, so the old tests still test something.

| Option | Result |
|---|---|
| Run every scenario on both paths | Nine more minutes of CPU in each build. Rejected. |
| A class template that skips the tests of the other path | Dozens of skipped tests in every report. Rejected. |
| **Change sets by default, and an annotation for the old path or for both** | Chosen: `WritePath`. The old tests go together with `node.legacy`. |

Most failures were scripts. A follower no longer reads documents, so it finds damage only in a scrub. A logged patch is the whole document, so its replay repairs what the old one lost.
The result of a batch now waits for its finishes, so a script that holds those must not wait for it.

## Promises that were broken

| Found by | Cause | Fix |
|---|---|---|
| `TransactionOverloadTest`: 100 batches per second, each with a new order and one shared document, timed out | The old protocol grouped them. Now the first write decided, and the shared document was locked for three commits. | `WriteFrequencies`: the client lets the document that it writes most often decide. A client of 0.3.1 cannot, and two shared documents in two partitions still take turns. |
| `RefusingParticipantTest`: `OUTCOME_UNKNOWN` instead of `UNAVAILABLE` | An abort has no record, so the client retried until an attempt was pending at its timeout. | After two thirds of the timeout the decider logs a refusal. |
| `WriteMemoryIT`: one valid batch of 32 patches of 4 MiB was refused | Secondary intents held the results. Its prepares also queued behind each other beyond their timeout of 2 s, repetitions were evaluated again, and the decider's wait for them counted against its own turn. | Intents keep patches. A prepare is repeated while other votes arrive, and a repetition without results is not evaluated. |
| Reading `RootQueue` | A write behind a stalled load had no timeout. | 2 s, and then as for a lock. |
| Reading `SnapshotSender` | Rows raised the progress of a snapshot far above 1, so it was never urgent. | It is capped. No test shows this. |

The first refusal under contention was too simple. Of 400 conflicting batches at a round trip of 200 ms:

| Rule | Timeout of 10 s | Timeout of 4 s |
|---|---|---|
| Refuse at the first restart after the client's limit | About 10 unknown | About 150 unknown |
| Also a timer for the votes | None unknown, about 50 commits | None unknown |
| Also start no attempt in the last second before that limit | None unknown, about 105 commits | None unknown, about 65 commits |

The oldest request gets a lock, so under overload every winner is near its timeout. With only the timer, most winners had been abandoned while they queued, and held the lock for nothing.
The client's retry budget can still delay an attempt by up to 3.7 s, so that it commits after a short timeout; the test of 4 s allows a few. Keeping a contended request at its decider instead made 13 outcomes unknown there, and was dropped.

## Known issues that went

Failed conditions that overload other batches, reads between distant nodes, later batches that starve a waiting one, a patch that stops an arc whose owners are all damaged, and a batch whose other partition returns on old disks.
Each test passes on change sets. All remain until the finalization.

One property went too. The old coordinator logged every part, so it could save the part that another partition had lost. A decider logs only its own, like any write that lives in one arc.

## Two seeds

- `--accept-loss --change-sets start --seed 810036`, at f93b2b72. We guessed that the snapshot was not urgent; capping its progress changed nothing. Key rows made it last 3 s, and the seed retains 200 bytes of log,
  of which each spilled entry takes 28. With that cost at 0 the seed passes. It is the known issue of a move that starts over, scaled down.
- `--change-sets start --seed 21225`, at 2221cb6b. Unresolved. With 20 times the steps, the check of its history had no verdict after 11 minutes on a busy machine. It has found no violation either.

## Sensitivity

With the new mix of seeds, `SKIP_CAPTURE_VALIDATION` escaped 200 seeds with change sets, and one of 200 found it without them. The publications before a change used up the waiting steps of reads.
Half of the nodes now preempt only at changes, and 3 of the first 146 seeds with change sets found it.

## Not done

- Predicates are still parsed at validation and at evaluation. Keeping the parsed form needs a second type beside `Statement` in every part.
- Usage counts no hidden rows, so neither the planner nor the admission of a snapshot sees them.
