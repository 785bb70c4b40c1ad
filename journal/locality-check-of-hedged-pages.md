# The locality check refused a documented list of nodes

**Found by** an independent review of the tests, in a run of `FaultHarnessIT` on a loaded machine. Pages of a split root named an owner whose request counters had not risen.

**Cause.** The check required that every named node had been contacted. But `nodes` also lists [all that an unanswered attempt may have called](nodes-of-repeated-read.md), so one hedged page could fail the run.

**Fix.** A named node without a request is accepted only in a page that names all owners of one of its arcs. As before, only owners may be named or contacted.

**Test.** `LocalityCheckTest`.
