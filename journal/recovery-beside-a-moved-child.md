# A moved child blocked the recovery of its parent

**Found by** an independent tester, on real processes. An owner missed a split, a child moved, and the two other owners of the parent lost their disks. If the one that
started empty owned the moved child, `cluster recover --lost` failed and the parent stayed unavailable, although the survivor had its documents.

**Cause.** The emptied node rebuilt the child first. It then refused the snapshot of the unsplit parent, which overlaps that child. The survivor needed it to commit the `RecoverArc` that narrows the parent.

**Fix.** The node installs only the parent's extent in the topology, as a frozen replica (`SnapshotInstaller.narrowToPlacement`). That stores the log, so the entry commits, and the ordinary repair then replaces it.
It must not apply entries, because those before the `RecoverArc` would have other effects on the narrower extent.

We rejected deleting the child to make room, since that copy can be the last one.

**Test.** `LostCommitsTest.survivorThatHasMissedASplitRecoversIfTheEmptiedNodeOwnsTheMovedChild`.

**Cost.** A second snapshot, during which `status` shows the node as `damaged`.
