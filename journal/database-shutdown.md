# The end of an open RocksDB

**Found by** reading RocksDB's source against our calls. `RocksHandles` now owns the order of the shutdown.

| Suspicion | What a test showed | Fix |
|---|---|---|
| RocksDB reports no compaction during its shutdown, so the manifest's copy names deleted tables. | True. A compaction that was paused after its last table got installed, and deleted its input. After a kill and the loss of the manifest, the restored copy had lost the documents. | File deletions are disabled from the cancellation until the copy is current. A salvage's reopening had the same window. |
| The database closes with open snapshots. | True, also in ordinary stops. The Java binding hides the error of `close`. | The handles release them, and `closeE` makes that error fatal. |
| The reclaimer cannot cancel its first compaction, because the binding creates the flag `canceled` only at the first call of its setter. | The flag never worked, but the cancellation of all background work, which comes first, ends manual compactions too. | The flag is removed. That cancellation was lost if it arrived during a reopening, and is now repeated. |
| The shadow database closes its options first. | Nothing. RocksDB copies them, but the binding asks for the other order. | The order is changed. No test can tell the difference. |

**Failed attempt.** Calling `setCanceled(false)` at the construction, to create the flag. `abortAllCompactions` sets the caller's flag, and nothing resets it. After one salvage or full disk, every later
compaction of the reclaimer was cancelled, and with it the erasure of deleted text. `DatabaseShutdownTest.abortedCompactionDoesNotCancelTheNextOne` keeps that from returning.

**Wrong guess.** The first test of the manifest passed without the fix: its tables were so small that the copies of their tails restored them whole.

**Tests.** `DatabaseShutdownTest`, `ManifestDamageTest`.
