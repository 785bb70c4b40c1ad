# `cluster recover` reused versions on old disks of rebooted machines

An independent tester found it on real processes. All nodes rebooted on copies of their disks, a gateway had seen a later epoch, and the operator ran `cluster recover`.
The next put got the version of a lost one, and a stale conditional put succeeded.

## Cause

An election logged the [`RecoverArc`](numbers-after-lost-commits.md) only if its votes showed a loss. Only the watermark marks a disk as old, and a reboot deletes that.

## Fix

An election that needs the votes of all owners also logs it in two more cases.

- The candidate's node holds an override. This covers the twin, `--lost` with two old disks, whose election does not wait for the controller.
- The controller has recorded an override since the replica was opened or last had a leader. The override can reach the controller first, and it expires on a node while an arc waits for an owner.

Tests: `LostCommitsTest.versionIsNotUsedAgainAfterAnOverrideOnUnmarkedOldDisks` and `versionIsNotUsedAgainOnUnmarkedOldDisksWithALostOwner`.

## Cost

No format changes. After an override, the versions of a waiting arc jump even if it has lost nothing, and its undecided batch ends with `OUTCOME_UNKNOWN`.

## Open

A full fix stores the epoch of the last override in the state of each arc, which is a new format. Without it, versions do not jump in these cases:

- The old disks have elected a leader before any evidence arrived: `RolledBackDisksTest.overrideRaisesTheVersionsOfAnArcThatHasALeader`.
- The winner restarts between the override and the election: `LostCommitsTest.overrideOnUnmarkedOldDisksSurvivesARestartBeforeTheElection`.
