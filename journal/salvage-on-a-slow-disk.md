# A salvage failed beside a slow owner, and saved documents twice

**Found by** a reader of `OwnerCalls`, and confirmed in the simulator.

**Cause.** Each call ended after 5 s, and was then repeated. An owner flushes its store for each freeze, so with a longer flush every response came too late. A save whose response was lost ran again.

**Fix.** The earlier calls stay open, and the first response counts. The receiver of a save keeps its response for 30 s.

**Tests.** `ArcSalvageTest.salvageWaitsForAnOwnerWithASlowFlush` and `repetitionAfterALostResponseSavesNoDocumentTwice`.

**Cost.** After a reset connection, the repetition follows within 5 s instead of 100 ms.
