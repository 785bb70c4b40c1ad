# A clock that was ahead evicted the results of retries

**Problem.** With one clock 10 minutes ahead, the kill of another node ended writes with `OUTCOME_UNKNOWN`. Each entry carried its leader's wall clock, and evicted the results that were 5 minutes older.

| Option | Result |
|---|---|
| Stamp entries with a clock that continues from the last applied result | It needs no new format. But a new leader that has not yet applied its predecessor's entries has nothing to continue from, which is the case that matters. |
| Evict by the ticks of `KeyClock` | It changes how old ticks replay, and has no urgent eviction. |
| Evict through a log index that the leader chooses | Chosen. |

Every replica notes its newest result every 5 s of its monotonic clock. The leader logs `EvictResults` with the index that it saw at least 5 minutes ago, or 30 s when memory is short.
Results have the time 0, which evicts nothing and never expires by another entry's time. So old entries replay as before.

**Cost.** One small entry per written arc every 30 s, or every 5 s when memory is short. A restart, a snapshot or a split restarts the age; the limits on counts still apply. Until the finalization, leaders use their wall clocks.

**Test.** `RetryTest.leaderWhoseClockIsAheadEvictsNoRecentResult`.
