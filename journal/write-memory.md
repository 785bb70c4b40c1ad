# The memory of writes

Timings are from a machine that ran other work at the same time. Byte counts do not depend on that.

## Problem

A document of 4 MB with 31,000 members, each 20 objects deep, was patched with itself. At `--memory 512m` all three replicas ran out of heap, and again
after a restart. The entry was committed, so no replica could refuse it. Any fix had to give the same outcome and the same bytes for every entry that is already in a log.

## The merge

The old merge built a tree of each input, with a list and a map for every object. The new one indexes only the patch, in five integers per member, and streams the target twice.

| Inputs | Allocated before | After | CPU before | After |
|---|---|---|---|---|
| 4 MB, 20 levels, with itself | 521 MB | 26 MB | 550 to 800 ms | 97 ms |
| 4 MB, 128 levels, with itself | 571 MB | 29 MB | 240 to 500 ms | 112 ms |
| 4 MB, 450,000 flat members, with itself | 179 MB | 22 MB | 160 to 260 ms | 540 ms |
| 4 MB, 20 levels, one member patched | 53 MB | 8 MB | 23 ms | 6 ms |
| 600 bytes, one member patched | 7.4 KB | 1.5 KB | 2.1 µs | 1.6 µs |
| 600 bytes, with itself | 13 KB | 2.5 KB | 3.9 to 7.1 µs | 4.9 µs |

- A hash table would be faster for flat objects, but needs a secret seed, or chosen names make it quadratic on every replica. A sorted index needs none.
- The first version compared names by code points only, and took 4.3 and 19.6 µs for the last two rows. Skipping equal ASCII bytes and sorting by a hash first removed that.
- 460,669 random pairs, half of the inputs mutated, gave the same bytes as build 95c767b. `ReferenceMergePatch` keeps that specification in the tests.
- Validation is unchanged. It allocates up to 10 times its input, mostly member names, and now reserves that.

## Other ways for a small entry to need much memory

| Cause | Bound |
|---|---|
| Each arc loaded up to 20 MiB of documents for a run, all arcs at once | A run holds 64 KiB. A larger evaluation reads one document at a time, under a node-wide budget. |
| Each arc decoded 1 MiB plus one entry before it waited | It waits undecoded. |
| 24 MiB of unapplied entries per arc | A node-wide limit, with 64 KiB guaranteed to each arc |
| Each piece of a transaction kept up to 36 MiB of results until the decision | It keeps the patches, and evaluates them again. The root is locked in between. |
| A recursive delete became up to 1,024 point deletes. 120 of them, over 1 KB coordinates, killed all three replicas. | Range tombstones after 8 MiB per store batch |
| A request of 400,000 operations waited, decoded, for its validation | It is refused at once. |
| Each condition was compared with every earlier recursive delete | A sorted set of intervals |

A lower limit on the results of a batch would have been simpler, but changes the outcome of logged entries.

The limit on unapplied entries counts uncommitted ones only for 2 s. With five replicas and two of them down, two entries could otherwise each keep the other from its majority.

## Wrong guesses

Evaluating one entry at a time can take longer than the 2 s after which a transaction aborts. A piece therefore answers that it is evaluating, and the coordinator waits up to 30 s.

Eight writers of worst-case 16 MiB batches, three of them on split roots, still killed one 512m node in some 90 s runs. The guess was several transactions at once, but
a run with only those stayed below 190 MiB. Heap dumps showed repetitions instead: the coordinator sent its mutations again every second, two callbacks retained each copy, and the
client's retry waited with a third. A repeated prepare now has no mutations, and a retry shares those of its open transaction. A write that would be refused no longer
waits for its validation first. Four further runs lost no node, and had at most 176 MiB live after a full collection. One of three had failed before, so that is weak evidence.

## What remains

- Open transactions are limited where they begin. A follower of many leaders can hold one large transaction of each.
- The state of an arc, with its open transaction, is encoded again for each store batch that changes the arc.
- Under that load, a small put and patch together took up to 11 s, on an overloaded machine. Large transactions can be aborted with `UNAVAILABLE`.

## A single writer was refused

`WriteMemoryIT` sometimes got `OVERLOADED` from one sequential client. A write is acknowledged when a majority has logged it and its leader has applied it, so
the leader of the next write can still hold the previous one as a follower. The test was first changed to repeat such writes; that hid the defect, and is reverted.

| Option | Result |
|---|---|
| The client repeats `OVERLOADED` | Not built: under real overload it multiplies the largest requests. |
| Always admit one write per leader beyond the limit | Not built: the heap at `--memory 512m` has no room for another batch of 16 MiB. |
| Queue every write | Not built: a refusal under overload would come late. |
| **One write per node waits, for up to 5 s** | A single client has one write at a time, so it waits. A second writer is refused at once, as before. The waiting request is already charged to the request budget. |
