# A split copied the write results

An independent tester split a root with 33,000 recent puts at 64 boundaries, on nodes with `--memory 512m`. All owners ended with `OutOfMemoryError`, and
again at each start. After a default split of a root with 15,000 idempotency keys, every new key got 429.

## Cause

A result does not record its position, so each child arc needs all of them. Each got a copy on the heap and another in one batch of the store, and
`KeyAdmission` counted every copy.

## Fix

| Option | Outcome |
|---|---|
| Give a child only its own results | Needs positions in the results, and changes the replicated state, so it could not replay the split that a node already has in its log. |
| Put the copies in temporary files | That is what 0.3.0 does at a start. With 65 arcs of 70,000 keys its resident memory was 822 MiB. |
| Store shared results once | A new format, so a second path until finalization. |
| **Share them in memory only** | Chosen. The replicated state and its stored form are unchanged, so releases agree and a rollback works. |

- A split freezes the buffer of the parent, and all arcs refer to it. Each evicts by its own first number.
- After a restart or a snapshot, a table shares every segment that the node already has with equal content.
- The copies are stored in batches of their own, before the state of the split. A start deletes those that a crash left without a state.
- The first version assumed that shared segments never overlap. After two splits they can, which seed 5 of the simulator showed.

## Twins

- `ResultEviction` counted the copies too, and so trimmed results early.
- A snapshot brought its table onto the heap without a budget. It now goes through `ResultAdmission`, like a stored one.
- A sender kept up to 64 snapshot headers of 11 MB. It now drops each after the first chunk, and limits their sum. This was found by reading and has no test.

## Tests and cost

`ResultSharingTest`, and `IdempotencyKeyTest.keysThatArcsInheritCountOnceAfterASplitARestartAndMoves`. On real processes, a split of 70,000 keys into 65 arcs
ended two nodes of 0.3.0. They started on this build with at most 388 MiB resident, and 100 sampled keys returned their versions, also after a rollback.

A split still writes 40 bytes for each result and child arc. A shared buffer is freed when its last result expires, so keys can take twice their budget until then.
