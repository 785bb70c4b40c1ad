# A truncated manifest made RocksDB delete intact tables

**Found by** an independent tester, who truncated the manifest and its copy. The only table with a document was then in no directory.

**Cause.** RocksDB takes a missing end for a torn write, opens the older version, and deletes every table that it does not name.

**Fix.** `manifest-checksum` records the length and the checksum of the synced manifest after each change. A start compares it before RocksDB opens, and
quarantines the store unchanged. That costs two syncs for each flush or compaction. If that file is lost too, or the store has not yet run this release, the old behaviour remains.

**Rejected.** Hard links to all tables until the node has recovered: the recovery accepts an older store as one with lost entries, so nothing says when the links may go.
RocksDB's last sequence number as the witness: we could not establish that the manifest always stores the latest one.

**Test.** `ManifestDamageTest.lossOfTheLastRecordsInBothManifestsIsCorruptionAndDeletesNoTable`.
