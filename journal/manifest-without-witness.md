# Tables were deleted when the manifest's checksum was lost too

**Found by** an independent tester, who truncated the manifest, its copy and `manifest-checksum`.

**Cause.** A start ignored a damaged or missing [checksum](truncated-manifest-deleted-tables.md), and RocksDB deleted the tables that the rest of the manifest did not name.

**Fix.** Without an intact checksum, a store that has tables opens only if the copy of its manifest is intact. Otherwise it is quarantined unchanged.

**Cost.** That also happens if the manifest itself is whole, and both other files are damaged.

**Failed attempt.** The same rule for a store without either file quarantined the data of release 0.1.0, as `ReleasedDataIT` showed.

**Remains.** So a truncated manifest goes unnoticed if both other files are deleted. A copy that is truncated exactly at a multiple of its 4,112-byte records also looks intact.

**Test.** `ManifestDamageTest.truncationOfBothManifestsAndLossOfTheChecksumDeletesNoTable`.
