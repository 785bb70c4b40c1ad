# The history checker

## Problem

The simulator needs a verdict on 100,000 histories of a few hundred calls, and the fault harness on 10 million calls over thousands of
roots. Batches, recursive deletes and pages span documents, so a history can be partitioned by root but not by document. The cost comes from
writes with an unknown outcome: each stays concurrent with everything after it, so k of them give 2^k subsets to try at every dead end.

## Design

`history.search` is a Wing and Gong search with Lowe's memoization, for any sequential model. `history` compiles the calls of one root for it.
Neither uses another Arcstore module; segment order and merge patch are deliberately implemented a second time.

1. **Best-first order.** A node's priority is its number of linearized calls minus 32 for each unknown write that it used.
2. **Subset pruning.** Of two nodes with the same calls and state, the one that used a superset of the unknown writes is dropped.
3. **Reads first.** A read or a failed write that is possible now is linearized now, with no alternative.
4. **Attribution.** An observed version that exactly one unknown write can explain makes that write required, with that version.
5. **No skipped version.** A document passes through all of its known versions in order.
6. **No early overwrite.** A version cannot be replaced while a call that observed it remains.

Stale reads, repeated versions, versions without a writer and malformed pages are found before the search, and print one or two calls.
Other violations print the end of the longest valid prefix and why the next calls are impossible.

## Measurements

All histories come from `HistoryGenerator` (half reads, half writes, one delay in 50 up to 100 times longer), not from the store.
The runs used 8 cores of a busy, shared 32-core machine. Step counts are deterministic; times are single runs unless two are given.

| Workload | Calls | Clients | Order ids | Unknown writes |
|---|---|---|---|---|
| A | 300 | 5 | 4 | 30% |
| B | 300 | 16 | 12 | 30% |
| C | 3,000 | 8 | 20 | 2% |
| D | 3,000 | 8 | 20 | 20% |

Each technique removed alone. Cells give the median steps and, in parentheses, the valid histories that ended as UNKNOWN under a
reduced budget (300,000 steps plus 100 per call). There were 200 histories each of A and B, and 20 each of C and D.

| Variant | A | B | C | D |
|---|---|---|---|---|
| All six | 401 | 1,195 | 4,200 | 12,453 |
| Depth first instead of 1 | 416 (14) | 15,075 (49) | 32,032 (2) | budget (20) |
| Equal sets instead of 2 | 407 | 1,209 | 4,200 | 15,042 |
| Without 3 | 817 | 38,768 (9) | 20,370 | 152,509 (6) |
| Without 4 | 17,654 (12) | 73,788 (39) | 4,678 | budget (20) |
| Without 5 | 427 | 1,602 | 6,369 | 20,899 (3) |
| Without 6 | 444 | 2,351 (6) | 5,177 | budget (10) |

Subset pruning was expected to matter most and matters least on valid histories: it halves the slowest case of A and little else.
The search order and attribution decide whether a check ends at all.

The first guess for the penalty was 8, which is too low: the search spends an unknown write where a reordering would do, and lacks it much later.
With a very high penalty it exhausts the whole prefix before each unknown write. UNKNOWN verdicts on valid histories, same budget:

| Penalty | B, of 2,000 | D, of 200 |
|---|---|---|
| 16 | 7 | 21 |
| **32** | 1 | 4 |
| 64 | 0 | 16 |
| 1,000,000 | 7 | 200 |

With the default budget (2 million steps plus 100 per call), on seeds not used for tuning:

| Run | Result |
|---|---|
| 100,000 histories like A with 20% unknown | All accepted; 28 s including generation, about 2 ms of one core each |
| 10 million calls, 4,000 roots, 8 clients and 50 order ids each, 2% unknown | Accepted in 11.0 s and 12.0 s; the history takes 3.0 GB of heap |

## A second order

Simulator seed 93539 ended as UNKNOWN after 30 million steps with the penalty of 32, and linearizes with 2. The same happens to 20 concurrent writes that
are followed by a necessary unknown one: every order of the 20 is tried first. Since no single penalty suits both this and the histories above, a search
that ends without a verdict is repeated with 2. Each order gets the whole budget, so no earlier verdict is lost. Halving it for each order and doubling the defaults had lost one: a history of Porcupine's test data, whose test sets its own budget.

## Evidence that the verdicts are right

- All 108 histories of Porcupine's test data get their known verdict from the generic search.
- On 50,000 nine-call histories with one corrupted call, every verdict equals that of a brute-force checker that makes no deductions:
  14,762 violations and 35,238 acceptances. The test suite runs the first 1,000.

## Limits

- Proving a violation that only the search can find means exhausting the prefix. Of 200 corrupted histories of A, 96 gave VIOLATION and
  6 UNKNOWN under the reduced budget; of 20 of D, 2 and 3. UNKNOWN names the blocked call, and callers must treat it as a failure to investigate.
- A valid history can also end as UNKNOWN when one root has hundreds of unknown writes (D: 2% under the reduced budget). Use more roots.
- An unobserved write is not required to find a free integer between its neighbours' versions, and the version of a delete is ignored.
  Both choices can only hide a violation, never invent one.
- Roots are two segments deep and start empty. Cursors are not modelled. The whole history is in memory.

## Considered, not built

Symbolic versions for unknown writes would put constraints into the state; since all observed versions are known before the search, a finite
choice among them is enough. Checking each document alone is cheaper but cannot see a partial batch or a page that mixes two snapshots.

## A third order

Seed 214 had 378 requests across roots, about 50 with an unknown outcome. Only the last read showed that one of those had deleted a document 15 s earlier. Penalties 32 and 2 found no verdict in 30 million steps each,
nor did 0, 1, 4, 8, 16 and 64 in 3 million. A penalty of 256 found the linearization in 98,510. So penalties 32 and 256 now each get a sixteenth of the budget before the two full searches.
