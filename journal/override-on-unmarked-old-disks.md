# `cluster recover` reused versions on old disks of rebooted machines

An independent tester found it on real processes. All nodes rebooted on copies of their disks, a gateway had seen a later epoch, and the operator ran `cluster recover`.
The next put got the version of a lost one, and a stale conditional put succeeded.

## Cause

An election logged the [`RecoverArc`](numbers-after-lost-commits.md) only if its votes showed a loss. Only the watermark marks a disk as old, and a reboot deletes that.

## Fix

An election that needs the votes of all owners also logs it if the candidate's node holds an override. This covers the twin, `--lost` with two old disks, whose election does not wait for the controller.

The state of each arc stores the id of the last override. A leader whose topology records another one logs the entry before any further command (`RecoveryCommands`).
The command returns only once every reachable node has that record. A superseded node serves again at the override, so its leaders also log the entry at once.

Tests: `RolledBackDisksTest.overrideRaisesTheVersionsOfAnArcThatHasALeader`, and the three tests of unmarked old disks in `LostCommitsTest`.

## Failed attempts

- The first fix kept the last known override in the memory of the election. It missed an arc that already had a leader, and a winner that restarted before its election.
- The entry of a running leader first ended the open transaction, as that of an election does. In seed 44 a batch that had begun after the recovery then failed for its whole timeout. That entry now keeps the transaction.

## Cost

Format version 6. After an override, the versions of every arc jump, even if it has lost nothing, and each partition of a split root is locked for one empty transaction.
A cluster that an earlier release has recovered does the same once, at its finalization.
