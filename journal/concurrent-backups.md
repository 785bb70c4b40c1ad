# Two backups into one directory both succeeded

**Found by** an independent tester, without a fault. Two commands that started together both exited with 0, and their directory could not be restored. `restore --verify-only` could pass on it.

**Cause.** Both found the directory empty, and truncated and wrote the same parts. Each checksum was computed from the file, so it vouched for the mixture. The verification compared only checksums.

**Fix.**

- A backup creates `backup.lock` exclusively, checks again that the directory is empty, and deletes the file when it ends.
- Every file is created exclusively, and its checksum is that of the written bytes. Before the manifest is written, each part is read back. So a job that deletes the directory of a running backup fails that backup.
- The verification decodes every record, validates its coordinate and JSON, and checks the count and the order of the parts. `restore` runs the same code before its first write.

**Rejected.** The first part as the lock: a command with a wrong token would leave a directory that its repetition refuses. `flock`: some shared volumes keep it local to a host.

**Cost.** `restore` decompresses a backup once more. The read-back replaces the read that computed the checksums, but comes later, so it may miss the page cache. Neither was measured.

**Archives** do not have the bug, by reading: each object is created exclusively, the checksum of a block is computed in memory and covers its name and offset, and the verification decodes every block.

**Test.** `BackupDirectoryTest`.
