# Long cursors stopped nodes

**Found by** an independent tester. A `read` token with a prefix sent well-formed cursors with positions of megabytes, and the owners of a split root ran out of heap.

**Cause.** The bounds of a scan had no limit. A coordinator caches those of 4,096 empty scans, and a partition logs them as seals.

**Fix.** `Position.MAX_BYTES` exceeds any coordinate's encoding. `CursorCodec` refuses a longer payload, and `ReadService` a longer root or bound, since a client need not use a cursor.
The check is not in the constructor of `Position`: logs of 0.3.0 can hold such seals. Nodes that 0.3.0 had lost this way started on the fixed build, took writes and passed a scrub.

**Elsewhere.** `WriteValidator` decodes each position as a coordinate. A probe and a backup's scan retain nothing.

**Tests.** `LongPositionTest` and `PagingTest.cursorLongerThanAnyPositionIsRefused`.
