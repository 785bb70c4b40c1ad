# An accepted loss rewound one arc, while others trusted its numbers

## How it showed

An independent tester found the first three on real processes, after `cluster recover --accept-log-loss`, and the last in the simulator.

| What was trusted | Effect |
|---|---|
| Versions | A version named two contents: 304 for unseen content, and a stale conditional put succeeded. |
| A prepared transaction | The partition stayed locked. If a later batch got the same number, it applied half of the lost one instead. |
| The last finished transaction | Partitions refused every later batch. |
| A seal | A page omitted an acknowledged put. |

## Cause

Versions and transaction numbers count log entries, and a seal is a promise in one. Nothing told the state machine that its log had gone back.
`recover --lost`, `recover` on old disks, and two emptied disks beside a lagging owner rewind a log in the same way.

## Fix

If the votes of an election do not prove that its winner has every commit, the first entry of the term is a `RecoverArc`. `Election` decides that in one place.
The entry precedes the recovered membership, so no later leader serves without it.

- It skips between 2^40 and 2^44 versions. The random part separates it from a recovery that was itself lost. Behind a closed fence, the jump waits for the opening.
- It raises the offset of the transaction numbers, on which cached seals now depend too. An undecided transaction ends with `OUTCOME_UNKNOWN`.
- It locks the root inside which the arc starts, until that root's next transaction, whose decision voids every cached seal.
- It adopts the descriptor of the topology, if that is newer; see [arcs-without-a-state.md](arcs-without-a-state.md).

A locked partition requests an empty transaction (`LockResolver`), and a prepare aborts a prepared transaction with a lower number. That is safe without any loss, because
a coordinator runs one at a time. It covers a rewound coordinator and a rewound partition alike. An override first saves the mutations of open transactions.

## Twins

- A controller that had lost entries used their epochs again, while arcs held fences and splits of them (seeds 433, 511, 1255 and 1301 with `--accept-loss`). It now [skips them](lost-drain-leaves-fences.md).
- A client kept the low watermark of the lost log, so a retry could miss the eviction of its result. Each successful write now sets it.

## Wrong guesses

- That only double faults log the entry. Seed 17 logged it without any loss, and `WriteMonitor` caught the version that changed behind a fence.
- That the log index could jump instead, which needs no new format. That rewrites a state outside of consensus, and costs a snapshot for every owner.

## Tests

`LostCommitsTest`, and the odd seeds of `scripts/simulate --accept-loss`.

## Cost

Format version 6. A recovered partition serves its root only once the coordinator arc has a leader. An aborted transaction now also voids cached seals.

## Limits of an override

Earlier releases cannot apply the entry, so an override [needs the finalization](recover-before-finalization.md).

A batch that other partitions had already applied stays applied there. Only its part in the rewound arc is lost, and saved if that arc's log has it.
The applied entries of the coordinator arc can hold a copy too, which [is saved as well](batch-parts-in-the-coordinator-log.md).
