# Chains of intents on a second counter

## The problem

Only the counter of the decider pipelined. A cart with a second hot item locked that stock from its prepare until its finish was proposed, which is two commits and two messages. 100 buyers made 115 checkouts per second, and PostgreSQL about 900.

## Options

| Option | Result |
|---|---|
| Escrow: admit increments whose worst case stays within the bounds | Not built. An increment returns its sum, which depends on the order and the outcomes of the others. |
| Prepare on top of the holder, and withhold the vote until that has finished | Not built. It works for any two deciders, but saves only one of the two commits. |
| The decider merges waiting transactions into one | Not built. Results, keys and failures would need a second form. |
| **Prepare on top of the holder if both have the same decider** | Chosen. That decider knows the outcome of the predecessor as soon as it proposes it. |

## The design

A primary part that only increments a locked document may join the chain of its holders, if the last of them has the same decider and stores that document. It evaluates on what that *predecessor* will store, and its vote names it. Why this is safe:

1. **The decider commits a successor only after a row that lists the predecessor** (`DecisionOrder`). Both are in one log, so the successor commits only if the predecessor has, with a higher time and version. Any doubt, such as a forgotten row, restarts the attempt.
2. **No failure rests on a predecessor.** A part that fails in a chain discards its evaluation, and waits for the lock as before.
3. **An abort deletes the successors in the same entry.** So an intent whose predecessor is gone rests on a finished one, and a repeated prepare can vote without it.
4. **A finish waits for that of its predecessor.**
5. **Pages ignore primary intents**, and secondary ones form no chains.

Nothing new is stored: a new leader orders the holders of a lock by the times of their entries. A chain takes no holder while an older request waits for the lock, so it starves nobody. Two chains can order two attempts differently; a decider therefore waits only 100 ms for a predecessor.

An attempt submits its own part as soon as its predecessor has, not once that is proposed. Otherwise each would wait for a load from the store of its own.

## Results

Three nodes and the client shared eight cores at a load average of 40. Two hot items ran at 2,097 checkouts per second, and one at 3,027 and 3,855. On an idle machine they rose from 215 to 4,478; see [checkout-speed.md](checkout-speed.md).

`ChainedIntentTest` has a script for rules 1 to 4, and `PlantedCommitBug` a defect for each. 400 seeds with 1,952 chained intents passed.

## Limits

- Carts with different deciders, such as a cold item first and then a hot one, still lock it in turn.
- A transaction that fails restarts all its successors. One whose decider fails at an earlier operation needs no predecessor, so a sold-out first item causes no such restarts.
