# A consistent backup of a root of any size

## Problem

A batch is atomic within a root, so a backup must not hold half of one. An export pages through live data, and tears any root
that crosses a page. The hard case is the giant seller: gigabytes, in several arcs, with thousands of writes per second.

## Options

| Option | Result |
|---|---|
| One read per root | Not built: it ends at the 16 MiB of a reply. |
| Export a root, and repeat if it changed | Not built: it never finishes for a hot root. |
| Fence each root during its copy | Not built: it refuses the top seller's writes for as long as the copy takes. |
| Snapshot plus log replay | Not built: it needs long log retention and the state machine in the restore tool. |
| An independent storage snapshot of each arc | Right for unsplit roots. `BackupCaptureTest` found an inconsistent root with 4 of 4 seeds. |
| The same, validated by each piece's last version | With 4 of 4 seeds, a capture gave up after 20 attempts. |
| The same, with commits held between the two phases | Chosen. All 160 captures were consistent. |

The holds are those of cross-arc reads, so a node adds only a table of retained snapshots. They last two round trips, not the
copy. The same version check over all arcs, at the end, proves a snapshot of the whole cluster. That is stronger than looking at
the drain flag, which somebody can clear and set during the backup.

A directory of parts, rather than one file, lets threads work independently and lets one part start again after a node fails.
Records have length prefixes, because JSON Lines cannot keep the line breaks inside a document.

## Measured

393,188 marketplace documents, 351 MB, 106 MiB compressed; five nodes and the command on one busy machine, default parallelism.

| Run | Time |
|---|---|
| Backup, twice | 3.7 s, 3.2 s |
| Backup, one node killed during it | 4.2 s, one part repeated |
| Restore of that backup into three nodes | 7.0 s; the sorted exports have the same SHA-256 |

At about 100 MB/s, 6 TB would take 17 hours. That size needs several backup processes with a share of the parts each, which is not built.
