# A clean stop wrote erased text to the log again

**Found by** an independent tester.

**Symptom.** One of three owners was down. The text of a deleted document left every file of the other two. Each clean stop then wrote it to their logs again, however old it was.

**Cause.** A replica keeps the entries that a follower lacks in memory, without an age limit. The checkpoint of a stop logs them, so that a follower which stopped a moment earlier needs no snapshot.

**Fix.** That checkpoint logs only the applied entries that no purge has omitted, and that were committed since the start (`DurableReplica.purgedIndex`). The second condition keeps frequent restarts from
carrying an entry on forever. An age limit in memory was rejected, because a follower would then need a snapshot although no other node has stopped.

**Cost.** A follower needs a snapshot if its leader restarts while it lacks an entry from before the last purge, or from before the previous start. A rolling restart waits for each node to catch up, so it needs none.

**Test.** `FinalCheckpointTest`.
