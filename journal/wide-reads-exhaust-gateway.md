# Wide reads exhausted the heap of a gateway

**Found by** an independent tester. Different reads of 100 subrings of a split root, below a coordinate of 1,000 bytes, stopped a gateway with 512 MiB.

**Cause.** Such a request has 3 KB, but its scans have 400 KB. Each event loop cached the scans of 256 queries, whatever their size.

**Fix.** `QueryCache` also evicts above 2 MiB, which includes the empty intervals of each query.

**Twins.** An entry retained its topology; that reference is now weak. Reads in progress were charged only for their bodies, so 3,000 of them for a paused node stopped
the gateway too. `WideReadBudget` gives reads above 8 KiB of scans an eighth of the heap, in every Java client. The other caches of the router and the gateway have one entry per arc, node or valid token.

**Cost.** Wide reads beyond that budget get `OVERLOADED`.

**Tests.** `QueryCacheTest`, `WideReadBudgetTest`.
