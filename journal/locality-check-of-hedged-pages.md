# The locality check refused a documented list of nodes

**Found by** an independent review of the tests, in a run of `FaultHarnessIT` on a loaded machine. Pages of a split root named an owner whose request counters had not risen.

**Cause.** The check required that every named node had been contacted. But `nodes` also lists [all that an unanswered attempt may have called](nodes-of-repeated-read.md), so one hedged page could fail the run.

**Fix.** A named node without a request is accepted only in a page that names all owners of one of its arcs. As before, only owners may be named or contacted.

**Review.** A second reader confirmed that the check is as strict as the promise, which is that only owners are contacted. The old check was right for 0.3.0, whose list omitted such nodes instead.
A client that always named all owners would now pass it, but not `MarketplacePagesIT`.

**Test.** `LocalityCheckTest`.

## Review

The old check matched 0.3.0, whose documents said only that `nodes` lists every node that took part. The longer list and its sentence came later, with the fix for omitted nodes.
No list can be exact: a client without an answer cannot tell whether the reader has called a further voter, and waiting would defeat the hedge. The promise forbids an omission, so the old check cannot return.

The check of P3 itself, that only owners are contacted, is unchanged. The new check would accept a client that always names all owners; `MarketplacePagesIT` would not.
Neither version checks that every contacted node is named.
