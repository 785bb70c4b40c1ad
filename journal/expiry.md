# Expiry

## Problem

A user who wanted 1,000 carts to expire needed a sweeper of their own and 3,016 requests. The targets: no earlier than the time, normally within 5 s, a million at once within a minute beside pages,
and no cost for documents without a time.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who deletes | The leader, with an evaluated write | A compaction filter, or reads that hide expired documents: replicas and conditions would disagree, and feeds and indexes would miss it. Both have shipped bugs elsewhere (an older version returns; a row is half visible). |
| Where the time is | In the value, after a marker that no value had: a compressed one with dictionary id 0 | Only in the row: every read would need a second look-up. A new value format for all: every document would pay. |
| On the wire | An optional field without `@Since` | With it, each page to an older client is decoded by reflection. An old client may ignore the time, and no document has one before the finalization. |
| Who writes the row | Every replica, at apply | The leader, in the entry: more log bytes, and each path that logs puts must remember it. |
| The condition of the delete | "Its present time has passed", and never a failure | Its version: a counter that is incremented all the time would never match, and one mismatch would fail a group. |
| The clock | The leader's wall clock | The `SteadyClock` of feeds ignores a jump forward, but after a jump back and its correction it needs as long as that jump to catch up. |
| Finding the next due row | A lower bound in the leader's memory, which applied entries lower | A replicated bound needs an entry to raise it. Polling reads the store for each idle arc. The search looks 10 minutes ahead, because it passes the tombstones of renewed documents. |

## Stale rows

A plain put or delete does not read its document, and must not start to. So it leaves the row, which the leader checks when it is due. That has two gaps:

- A session that is renewed on each request would leave a row per second. So a put with a time to live reads its document, and deletes the old row. A put with a fixed time, as from a restore, does not.
- A row that is years ahead keeps a deleted coordinate. So a daily audit checks the rows that are more than a day ahead. It also restores the rows that a salvage has dropped.

## Pace

Three nodes and the load shared 8 cores of a machine with a load average of 77. There were 4,000 calls per second, and a million documents in a million roots.

| Version | All deleted after | Page p99, by 5 s | Write p99 |
|---|---|---|---|
| Before the expiry | | 4 ms | 7 ms |
| 1,024 statements in progress, started 128 at a time, at most 20,000 per second and node | 39 s | 20 to 173 ms | 128 to 358 ms |

The wrong guess was a rate per node: every node also applies the deletes of the others, and the target is one of the cluster. Saturated, the 1,024 statements were a queue of 110 ms in front of each write.
Now 256 are in progress, in chunks of 32, at 30,000 per second for the cluster.

`scripts/benchmark-expiry` at 66111620 met the minute, with 6 nodes on 32 cores, a million documents and 10,000 calls per second. Each row is one run, in which no call failed. Latencies are the p99 of windows of 5 s.

| Roots | CPUs waited for their host | All deleted after | Pages before | Pages meanwhile | Writes before | Writes meanwhile |
|---|---|---|---|---|---|---|
| A million | 10 s in 129 s | 39 s | 1.4 ms | 53.5 ms, then 2.2 to 4.0 | 3.2 ms | 55.3 ms, then 5.7 to 8.6 |
| One | 0.4 s in 107 s | 24 s | 1.4 ms | 2.1 to 4.8 ms | 3.2 ms | 4.5 to 8.1 ms |

**The first window with a million roots exceeds the page budget.** It recurs, so it is not the host.

We guessed that the first deletes invalidate compiled code, and made the rate rise from a tenth over 6 s (668902c6). **That showed no gain** and cost 4 s, so it was removed. One run each, beside another benchmark on a disturbed machine:

| | All deleted after | Pages before | Pages meanwhile | Deleted in the first window |
|---|---|---|---|---|
| Without the ramp | 40 s | 2.6 ms | 73 ms, then 3.2 to 3.7 | 132,229 |
| With it | 44 s | 9.3 ms | 111 and 24 ms, then 2.2 to 4.0 | 34,951 |

The run with the ramp was the more disturbed one. But a quarter of the deletes gave the same peak, so its cause probably does not depend on the rate. Pages and writes peak equally, which suggests one stall of the loops. It has not been profiled.

Earlier runs of that version were on disturbed machines. All deleted every document, and no call failed.

| Conditions | All deleted after | Page p99 before | Page p99 meanwhile |
|---|---|---|---|
| 6 nodes, 32 cores that waited 1,214 s for their host in 127 s, 10,000 calls per second, one root | 60 s | 24 ms | 22 to 82 ms |
| The same with 1,964 s in 147 s, a million roots; the load ended 18 s after the expiry time | 74 s | None measured | 57 to 193 ms |
| 3 nodes on 8 shared cores, load average 134 to 179, 4,000 calls per second, a million roots; the load was late too | 92 s | None measured | 26 to 192 ms in the last 65 s |

With commits that slow, the 256 statements in progress probably limit the rate, and not the pacer.

## Checks

The simulator records each expiry as a delete in the history, at its first application, so the existing checks of pages, transactions and feeds cover it without a new model. Seeds 1 to 300 passed.
The one failure in the first 40 was in the monitor: a new arc takes some writes before it logs change sets. Scripts catch eleven planted bugs.
