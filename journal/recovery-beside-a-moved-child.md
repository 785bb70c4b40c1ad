# A moved child blocks the recovery of its parent (open)

An independent tester found it on real processes. An owner misses a split, a child moves, and the two other owners of the parent lose their disks. If the one that
starts empty owns the moved child, `cluster recover --lost` fails and the parent stays unavailable, although the survivor has its documents.

The cause, from reading the code: the emptied node rebuilds the child first. It then refuses the snapshot of the unsplit parent, which overlaps that child
(`SnapshotInstaller.canInstall`). The survivor needs it to commit the `RecoverArc` that narrows the parent.

No fix has been tried. The recovery works if the node that starts empty owns no moved child.

Expected failure: `LostCommitsTest.survivorThatHasMissedASplitRecoversIfTheEmptiedNodeOwnsTheMovedChild`.
