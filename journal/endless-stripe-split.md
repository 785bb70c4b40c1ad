# `split` never ended behind a striped child

**Found by** an independent tester: after `split sellers/7/orders`, `split sellers/7` used five epochs a second until its timeout.

**Cause.** A stripe split leaves the arc its first child. The root's last partition was empty and started between two children, so the split did nothing, and `RequestedSplit` proposed it again.

**Fix.** The controller first cuts that partition at the next child, which costs one empty arc. Changing `SplitExtents` would have made releases apply one entry differently.

The first fix took a leading zero for the next number. A second tester showed that this turns an id of 20 digits into text, above all later ids. It now adds one.

**Test.** `RequestedSplitTest.emptyTailBehindAStripedChildCanBeStriped`.
