# Key ticks kept the log from being emptied

An independent tester wrote with idempotency keys, and found 104 MiB of log, with deleted text, 100 s after the last write. An arc with a key logs
`TickKeyClock` every 30 s. `Checkpointer` took every entry for a write, so its 30 s without one never passed.

A tick now neither delays nor causes a purge. It holds no data of a client, and still counts towards the size of the log. If ticks caused purges, an idle
node would flush its store after each. Twins: `EvictResults` and `TrimResults` still count as writes; they are logged only while results are due for eviction.
Test: `CheckpointerTest.keyTicksNeitherDelayNorCauseAPurge`.
