# A backup by the command of 0.3.1 lacked expiry times and indexes

**Found by** an independent tester, on a finalized cluster. The command exited with 0. After a restore, a session never expired and the unique index was gone.

**Cause.** A node omits the fields that an older client does not know.

**Fix.** `ConnectionVersion` refuses such a client's read of a backup snapshot if the cluster has an index, or the result has an expiry time.

**Remains.** `export` of 0.3.1 still omits expiry times. It sends ordinary reads, which older clients must be able to make.

**Test.** `ConnectionVersionTest.olderBackupIsRefusedADocumentWithAnExpiryTime`. The index was checked only on real processes.
