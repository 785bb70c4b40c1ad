# One long index key left a root half restored

**Found by** an independent tester. One of 21 documents had a value above 1 KiB in a field that was indexed after the backup. The restore failed, with 10 old and 11 new documents.

**Cause.** `RestoreWriter` took every `TOO_LARGE` for a limit of the batch, and halved the write down to that document.

**Fix.** The refusal of a long key ends the restore, with the root unchanged. `CompiledIndex` writes and recognizes its text, which needs no new field on the wire. `--dry-run` still does not predict it.

**Test.** `RangeRestorerTest.rootWithOneLongIndexKeyIsLeftUnchanged`.
