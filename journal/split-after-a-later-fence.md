# A scan missed the children of a split that followed a later fence

**Found** by `scripts/simulate --change-sets start --seed 707073` at 047d9b10, the only violation of linearizability in over 30,000 seeds. By its code, 0.3.1 has the same fault in exports.

**Symptom.** A scan or an export returned no error, and lacked the documents of a child arc.

**Cause.** A node refuses a scan without a root unless it names the current epoch of the arc, which is the highest of its fence, its move and its split. That assumes that each change raises the epoch.
But a leader that had both a split of epoch 6 and a fence of epoch 7 to log took the fence first. The split then left the epoch at 7. A client that had learned the route in between took the reply of the narrowed arc for the whole range.
The fence and the split of a quiet arc are a few milliseconds apart. A page is not affected, because a node checks that its extent encloses the page.

| Option | Verdict |
|---|---|
| The client compares the split epoch of the reply's position with its route | Not built. Replies have positions only after the finalization, and clients of 0.3.1 would stay wrong. |
| The request names the split epoch | Not built, for the same reasons. |
| The leader logs a split before any later fence | Chosen. The epoch then rises with each change of the extent. |

The first fix missed a fence and a split of the same epoch, which a drain of over 512 arcs can produce. That was found by reading.

**Cost.** While a split is pending, the fence of a drain or a resume also waits for the intents that only read.

**Test.** `DrainTest.exportIsCompleteByTheRoutesBetweenASplitAndALaterFence`, and `PlacementTest`.
