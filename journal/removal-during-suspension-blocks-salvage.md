# An owner that was removed during a suspension blocked the salvage

**Found by** the simulator (`--accept-loss`, seed 1458): "no progress: a replica is damaged".

**Symptom.** All current owners of an arc were damaged and suspended, and a move then removed an intact owner that was behind. The arc never counted as unrepairable, so `scrub --accept-loss` did nothing.

**Cause.** A repair waits for an owner that is behind, but not for a former one, which gets no more entries. `OwnerCalls.isFormerOwner` took the applied membership for the committed one.
A suspended replica commits a membership without applying it.

**Fix.** It asks the log for the committed membership. The former owner still saves its copy before a salvage empties an interval.

**Cost.** None.

**Test.** `ArcSalvageTest.ownerThatIsRemovedAfterTheSuspensionDoesNotBlockASalvage`. The case was not run on real processes.
