# Migration: copying arcs without disturbing pages

Targets: 200 MB/s into a new node of an idle cluster, and under load a page p99 that at most doubles and stays within 15 ms.
Every figure is from processes that share one 32-core machine and one disk.

## Ordering moves

The controller orders all moves of a plan at once, and each receiver copies at most four. A window of moves in the controller was not
built: the backlog would need a second source for the unordered rest, and a failover would lose the plan. The cost is that an arc
cannot split while its move waits.

The planner runs on a worker thread about once a second. A move that no change of the members asked for must be in every plan for
5 s, because sizes are reported at different times and a burst of writes looks like an imbalance.

## The receiver

The first version wrote snapshot documents as ordinary puts and flushed once per arc. The second writes one table file per arc,
ingests it, and lets the arcs that complete within 2 s share two flushes. CPU seconds on the receiver for about 550 MB, one run each
on a saturated machine; the receiver of the puts had held and deleted some of those ranges before:

| Thread | Puts | Ingestion |
|---|---|---|
| Store writer, with one lookup per document for the usage counter | 4.4 | 0.3 |
| Flush, or table writers | 2.7 | 2.3 |
| Compaction | 10.3 | 2.5 |
| Event loop | 1.9 | 2.4 |

An ingested file is durable at once, while earlier batches are not. So the marker of a partial snapshot is flushed before the
ingestion. Otherwise a crash could leave documents that no arc accounts for.

`scripts/benchmark-migration`, on a quiet machine: 935 MB into a twelfth node, three runs each. The first two rows alternated.

| Version | MB/s |
|---|---|
| Puts, limit 256 MiB/s (f6ab3db) | 161, 171, 162 |
| Ingestion, limit 256 MiB/s | 197, 196, 200 |
| Ingestion, limit 512 MiB/s (49c9733) | 221, 223, 225 |

A run lasts 4 to 6 s on a JVM that has just started. With ingestion it includes the 1.5 s in which the throttle rises to the limit,
so the sustained rate is unknown. At 4 ms of CPU per MB, four table writers would allow about 950 MB/s.

## Yielding to reads

The rate rises by 1/16 of the limit every 100 ms. It halves when over 1% of the reads on the receiver or a source took more than four
times the median, bounded to 1 to 7.5 ms. The floor is 16 MiB/s, and chunks shrink with the rate.

Growing from 12 to 13 nodes at 10,000 pages/s, worst 5 s window, three runs each, with no error and no wrong answer:

| Version | Page p99 before | Page p99 during | Write p99 during |
|---|---|---|---|
| Sources compact each removed arc | 3.8, 2.4, 2.5 ms | 4.7, 10.1, 4.7 ms | 14, 24, 19 ms |
| Small removed arcs share a compaction (49c9733) | 3.2, 2.8, 2.4 ms | 4.7, 4.1, 4.3 ms | 8.9, 7.7, 8.4 ms |

The rows did not alternate, and other changes to the read path lie between them.

Latency rose although the throttle was at its floor, so the copy was not the cause. The first guess was that the table writer drops
its file from the page cache; `fincore` showed every page resident. The cost was on the sources: to free a quarter of a 314 MB store,
one wrote 1.2 GB and spent 10 CPU seconds, because compacting a small arc rewrites whole files. Now a removed arc under 16 MiB is left
to ordinary compactions until such arcs are a quarter of the store.

Still open: in all six runs the rate stayed near the floor, at 18 to 20 MB/s. The threshold is probably below the tail that this
cluster has without any migration. Comparing with the tail before the migration should allow more.

## Sending the stored bytes

With [compressed values](compressed-values.md), neither side compresses, and the throttle counts the bytes sent, which are under a third. Since the rate always sat at its floor under load, we raised that from 1/32 to 1/12 of
the limit, which is about 150 MB/s of JSON. Two transfers run at the floor, with chunks of 8 ms, and bulk reads have 128 KiB of readahead.

`scripts/benchmark-migration --nodes 3 --memory-mib 1024 --shoppers 120000 --rate 1500`, one run each, with five nodes and the load generator on four cores of an overloaded machine:

| MB/s of JSON | Idle | Under load | Page p99 of the 5 s windows of that growth, ms |
|---|---|---|---|
| 0.2.0 | 108 | 20 | 15, 500, 115, 65, then 28 to 35 until the run ended |
| Stored bytes | 150 | 61 | 14, 231, 101, 73, 91, 49, then 8 |

The cores were saturated, first by the new node's JIT compiler, so neither the rates nor the latencies are limits. The changes were not measured one by one.

An upgraded cluster of 40,000 shoppers compressed its stored data within a minute of the finalization, at 600 pages/s and through a `SIGKILL` of one node, with no error and no wrong answer.
An earlier run, while the machine's load was three times its cores, had 54 errors whose kind we did not record, and no wrong answer.

## Found on the way

- Over its memory limit, a node dropped its largest retained logs entirely. That includes the tail that a snapshot in transit needs,
  and what a healthy follower has not acknowledged yet. Those now go last. This and the next item come from reading the code.
- At a low limit, the pause after a 512 KiB chunk outlasted the source's idle timeout, so the copy could never end.
- The leader and the receiver both counted a move, which doubled the backlog.
- `cluster recover` timed out when two of three owners were lost, since no commit can have a majority. It now refuses at once and
  asks for an empty node in place of one.

## Full-size runs

```sh
mvn -pl cli -am verify -Dtest=None -Dsurefire.failIfNoSpecifiedTests=false -Dfailsafe.failIfNoSpecifiedTests=false \
  -Dit.test='MembershipIT#growth*' -Darcstore.membership.nodes=12 -Darcstore.membership.roots=920000 -Darcstore.traffic.threads=16
```

| Test | Result |
|---|---|
| `growth*` as above | Backlog of 2,097,519 records; 0.988 of 1/13 of the bytes moved; nodes at -2.3% to +1.2% of their share; 48,273 writes, none failed; all 9.2 million documents read back right, 97.8% of those reads on two nodes. |
| `restarting*`, 6 nodes, 100,000 roots | A rolling restart, then every node replaced: 194,818 writes and as many reads, none failed. |
