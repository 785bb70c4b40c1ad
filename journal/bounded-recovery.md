# Recovery in bounded memory, and when to checkpoint

Three nodes imported 150,000 documents of 1 KB at `--memory 4g` and stopped cleanly with 163 MiB of log each. At 512m all three ran out of heap: the replay held
every unapplied entry and all stored write results. Separately, checkpoints counted record bytes while each group fills a 4 KiB block, so 19,791
small overwrites left 79 MiB of log, with the text of deleted documents in it.

| Option for the entries | Outcome |
|---|---|
| A checkpoint at a clean stop | Built, but no help after a kill. |
| Apply during the replay, before any input | Not built. A damaged document can suspend a replica until a peer repairs it, which needs input. |
| **Leave commands on disk** | Beyond an eighth of the heap, an entry is a shared placeholder and an address: 20 to 35 bytes. A checkpoint is due after 524,288 entries, which bounds those. |

Write results cannot be trimmed locally, because they decide the outcomes of later entries. Those beyond their budget go to mapped temporary files.

| Three nodes, killed at 4g, started at 512m, on a busy machine | Log per node | Start | Exported |
|---|---|---|---|
| 150,000 documents of 1 KB, written by the previous release | 164 MiB | 5.5 s | All |
| 2,000,000 documents of 1 byte | 120 MiB | 49 s | All |

We guessed that the 49 s came from reading entries again. A profile had 1,656 samples in `RocksDB.get` and fewer than 7 in reads of the log.

## Purges

A reused segment keeps old text beyond its write offset. Zeroing released segments would double the writes, and never reusing them makes syncs change file
metadata. So checkpoints by size reuse the files, and those by time delete them. After 7,452 small overwrites, an owner had 34 MiB of log, and
24 KiB without their text 36 s later.

A checkpoint at a stop would drop the entries that a node which stopped a moment earlier lacks, and that node would need a snapshot of every arc. So that
checkpoint logs them again.

The simulator found one mistake within 8 seeds: commands were loaded after the marker had ended the validity of their addresses.
