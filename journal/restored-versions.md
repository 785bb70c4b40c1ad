# Versions after a restore

## Problem

A restore stores documents with ordinary puts, and the arcs of a new cluster count from 2. A document at version 3 came back as version 2, and a client
that still held version 2 of the source overwrote it with `--if-version 2`. `If-None-Match` would have answered 304 for the wrong content in the same way.

Clients can hold versions from three places: the source before the backup, the source after it, and an earlier restore of the same backup.
Only the first is known when `restore` runs.

## Options

| Option | Fault |
|---|---|
| Store each document's version in the backup | The source and the copy both continue with the next number, for different contents. Existing backups have no versions. |
| Continue above the highest version of the backup | The source has issued those since. |
| A generation number in the high bits, one above the backup's | Two restores of one backup get the same generation, as does the source if it is restored into itself. |
| Start from the clock | It rests on the clock, and two restores a few seconds apart are within a day of writes of each other. |
| A minimum version on each restored put | An arc without restored documents still counts from 2, and matches a document that the source created after the backup. |
| A random start for every new cluster | It covers `import` too, but not a restore into an existing cluster. Every page would carry 15-digit versions. |
| A fixed gap plus a random offset, logged in every arc before the first put | Chosen |

The gap is 2^46 above the highest version of the backup and of the target: 22 years of 100,000 writes per second to one arc. That excludes the source without
any assumption about chance. A manifest without `last_version` comes from a build that never skipped versions, so 0 serves. The offset, also up to 2^46, separates
restores that cannot know of each other: a stale version equals the current one with a probability of at most 2^-46. The 63 bits last for about 76,000 restores in one line of descent.

The jump is a log entry, so it survives failovers and restarts, and the pieces of a split inherit it. It names the extent, so an arc that has split
meanwhile refuses it and the client repeats it for the pieces. A drain refuses it, because no version may change behind a fence.

## Import

`import` stays a sequence of ordinary writes. It needs only a write token, which may be limited to a prefix, and it can run thousands of times, so it must not
use up ranges. Within one cluster it repeats no version. To replace a cluster whose versions clients hold, use a backup.
