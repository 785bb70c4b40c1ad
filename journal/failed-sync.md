# A restart after a failed sync

A node exits after a failed sync of its log. Linux has then marked the failed pages clean, but keeps them in the page cache. The next process replayed the group from there,
synced the file, which wrote nothing, and continued in a new segment. After a reboot the log had a gap, and the entries after a gap are not used.

To reproduce it, run one node on ext4 in a sparse image on a tmpfs, fill the tmpfs, and put 900 KB. Free the space, restart, import 30 documents, kill the node and mount the image again.
Release 0.2.0 reported lost records and left an arc unavailable. Now all 30 are there.

| Option | Outcome |
|---|---|
| Drop a last group that has no commit block | Wrong: after a power cut, an acknowledged group can lack it too. |
| Replay with direct I/O | Not built. It does nothing on a file system without it. |
| Write the group again in place | Not built. It relies on the file system to convert an unwritten extent whose first write has failed, and we did not want to depend on that. |
| Append its records to the next segment | Not built. The previous release would report the old segment as damaged after a rollback. |
| **Replace the last segment by a copy** | New blocks, no format change. It costs at most one segment of I/O and space, and only at a start that finds no commit block. |

The copy reads and writes each block itself, because `copy_file_range` may share the extents that never received the data.
