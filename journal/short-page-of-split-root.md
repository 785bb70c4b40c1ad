# A split root's page omitted documents

**Found by** two independent testers, without a fault. The page of a striped seller had no `billing`, and a reply of 1 KB lacked a requested order. Both sellers had old orders of megabytes.

**Cause.** A read above 2 MiB scans its partitions one at a time. `ReadAttempt` sent all subrings to each partition, and charged the documents received so far to the 12 MiB of the reply.
The next stripe could replace those documents with small ones, but the later subrings were already cut off.

**Fix.** Such a read completes one scan before it starts the next, so the remaining bytes are exact. Resuming a cut-off scan later was considered; it needs more state, and can read 12 MiB again in each step.

**Cost.** One round trip per scan and partition instead of one per partition, only for these large reads.

**Other budgets that were read.** The parallel path refuses with `TOO_LARGE` and never cuts. `ScanExecutor` runs its scans in order. `ExportStep` and `BackupSnapshots` have one scan, and continue at its end.

**Test.** `ScanMergerTest.largeReadOfSeveralScansEqualsTheUnsplitResult` compares 3,000 random reads with the unsplit result. It failed at its second seed.
