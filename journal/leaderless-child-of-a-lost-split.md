# A leaderless child of a lost split never got a row

**Found by** the simulator (`--accept-loss`, seed 1815): "no progress: arc 1 has a pending placement operation".

**Symptom.** After `cluster recover --accept-log-loss`, the controller had lost two splits of one arc. Only one owner had the children; the others had skipped both splits. The children stayed unavailable.

**Cause.** The parent names only the children of its last split, so the controller waited for a report of the earlier child. Only leaders reported.
The child could not elect one, because its other owners open no replica of an arc without a row.

**Fix.** The periodic report of a node also has its replicas with neither a leader nor a row. Earlier releases ignore a reported arc without a row.

**Cost.** None measured.

**Limit.** By the code, a surviving child of a split that its parent has also lost is now reported too. It would block the rows of another lost split of the same positions, as one with a leader already does. No test covers that.

**Test.** `LostEpochsTest.topologyGainsALeaderlessChildOfALostSplit`. The case was not run on real processes.
