# An idempotency key expired early

An independent tester let a keyed put commit after an outage of 12 minutes. Its repetition, 8 s later, was applied again and brought back a deleted document.
A leader whose wall clock was more than 2 minutes ahead had the same effect.

## Cause

The age of a key was the difference of two wall clocks: at the proposal of its write, and at that of a later one.

## Fix

`KeyClock` counts logged ticks, which a leader proposes 30 s of monotonic time after it has applied the previous one. A key expires at the 22nd tick after it.

| Rejected | Why |
|---|---|
| Hold back the timestamps in the entries | Needs no new format, but a leader of an older release would then evict even new keys early. |
| Each replica remembers when it applied a key | Every restart or move would begin the 10 minutes again, and fill the arc. |

Request ids also expire by the wall clock. That is safe, because a retry below the evicted index gets `OUTCOME_UNKNOWN`.

## Tests and cost

`IdempotencyKeyTest.keyOfAWriteThatCommitsAfterAnOutageLastsTenMinutesFromTheCommit` and `wallClocksNeitherShortenNorExtendTheRetentionOfAKey`.

An arc logs one entry every 30 s while it holds keys. The entry and the ticks in `ArcState` need format version 6. Until finalization, all replicas evict
as before, since they must agree.
