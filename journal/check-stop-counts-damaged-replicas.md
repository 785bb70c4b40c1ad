# `check-stop` passed for the only intact owner

**Found by** an independent tester. Two owners of an arc were damaged and waited for their repair. `node check-stop` exited with 0 for the third, and patches got 503 after its stop.

**Cause.** A damaged replica votes, and counted as catching up only once its own rebuild had started.

**Fix.** `StopSafety` also requires an intact owner among the caught-up voters that remain. `drain` reports the same result.

**Rejected.** Not counting damaged replicas at all. With two damaged owners, neither could stop for a new disk. An arc whose owners are all damaged still needs only a majority:
that damage can be permanent, and would block the upgrade that `scrub --accept-loss` needs. So the check does not say whether a disk can be discarded.

**Cost.** A rolling restart waits for the repair of one replica of each such arc.

**Test.** `StopSafetyTest`.
