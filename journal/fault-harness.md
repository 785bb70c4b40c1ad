# The fault harness

## Problem

The simulator replaces the sockets, the log files, RocksDB, the threads and the launcher. A bug in any of them is invisible to it. The
harness checks the same promises from outside, on real processes. It was written from the promises and the public interfaces, separately
from the code that it checks.

## Decisions

**Partitions between nodes on one address.** Every local node is on 127.0.0.1, so a packet does not say which node sent it.

| Option | Result |
|---|---|
| A namespace for each node | Not built. It needs addresses off loopback, hence certificates, and bypasses `cluster start`. |
| A TCP proxy for each link | Not built. Nodes take peer addresses from the topology, and a proxy acknowledges what it drops. |
| A group id for each node, copied to the connection mark by nftables | Chosen. Drops are silent and per direction, and clients still reach an isolated leader, which is where stale reads appear. |

**Short-lived roots.** The checker's search is exponential in the unknown writes of one root. A root is retired after 2,000 calls
(20,000 if giant) or 24 unknown writes, and has at most 10 calls in flight. It is checked then, and again after a complete read at the end
of the run. An inconclusive search counts as a violation.

**Direct calls.** The router prefers the current leader. So 12% of calls bypass it and go to a random owner under one of the last 16 topologies.

**Verdicts need evidence.** A promise that no check exercised is `UNTESTED`. Counters exposed two blind spots of the first version, which
had passed everything:

- `calls on split roots` was 0: padded roots were expected to split by size, which the store did not yet do. Splits are now also requested.
- Recovery after membership changes took 13 to 41 ms, and no resume was refused for a backlog. `node remove` had waited for its moves, so
  no fault overlapped one. The harness now passes `--no-wait` and throttles the migration to about 8 s.

## Can it fail?

Bugs were planted in scratch copies of the node's jar, with three nodes and at most three rounds each.

| Planted bug | Result |
|---|---|
| No read probe | 24 roots not linearizable; the first was a stale read from one owner |
| No lookup of recorded results | 423 violations, first as repetitions with a new version; nodes also exited |
| No epoch check, no fence, and resume ignores blockers (one run) | 28 violations of P6, 24 of P4, 1 of P5 |

No such control was run for power loss. The simulator has one.

## Runs on one machine

Five nodes of 1 GiB, on 22 cores that they shared with unrelated work (load average 15 to 140). In order of time, on successive versions.

| Seed | Duration | Operations | Faults | Result |
|---|---|---|---|---|
| 1 | 4 min | 528,561 | Process, network, disk | Passed |
| 2 | 5 min | 731,100 | Membership, drain | Passed, with the blind spots above |
| 3 | 9 min | 879,323 | Disks, interrupted migrations | Passed |
| 4 | 11 min | 2,447,861 | All | Answers right; no progress in round 36 (finding 1) |
| 4 | 21 min | 3,522,722 | All | Answers right; stopped in round 36 by a harness bug (finding 2) |
| 5 | 10 min | 1,133,797 | All, with cursors and idempotency keys | Histories right; two false alarms (finding 3) |
| 4 | 30 min | 5,786,677 | All; 107 faults | Answers right; a node ran out of memory in round 49 (finding 5) |
| 6 | 6 min | | All | Cancelled to test the fix; no violation until then |
| 4 | 20 min | 6,632,919 | All; 131 faults, at 477d4f3 | Answers right, and round 49 passed; no progress in round 59 (finding 6) |
| 7 | 10 min | 2,251,106 | All; 73 faults, at 940082f | Every promise passed |
| 4 | 61 min | 14,123,137 | All; 271 faults in 125 rounds, after the fix of finding 6 | Every promise passed |
| 5 | 61 min | 16,751,522 | All; 262 faults in 124 rounds, at a676acb | Every promise passed |
| 6 | 30 min | 7,609,286 | All; 145 faults, at d84b7a9 | Every promise passed |

## Power loss and partitions on separate machines

Five virtual machines with 2 cores each, and `scripts/faults observe` on a sixth for 450 s, at commit fc13e1a. A power loss killed the process
without closing its sockets and dropped its unsynced writes.

| Fault | Count |
|---|---|
| Power loss of all five nodes | 9 |
| Power loss of one node | 3 |
| Partition, two nodes from three, 12 s | 9 |
| One-way partition | 6 |
| One node cut off from peers and clients | 4 |
| Wall clock two hours back, then forward | 5 |

All 1,442,751 operations were linearizable, with 69,540 calls on split roots and 1,621 unknown outcomes. No node reported corruption, and none needed an operator.

## Findings

1. **The controller can need an operator after two faults.** n9 was destroyed, its two peers in the controller were partitioned 2 s later, and one
   of them restarted before they could demote n9. The controller waited for n9, as designed, and arcs that needed its confirmation
   waited too, although all their owners were up. Their status names no awaited node. The harness was wrong to expect recovery. It
   now runs `cluster recover`, but only in a round with a destroyed node and a restart, and only if the status still names that node after 10 s.
2. **Harness bug.** It repeated `cluster recover` until the command refused a node that had meanwhile been removed. It now runs it once.
3. **Harness bug.** It rejected `OUTCOME_UNKNOWN` for a repetition that timed out after 300 ms, which is a valid answer.
4. **Throughput collapsed under overload.** See below.
5. **Recorded write results leaked until a node could not restart.** After SIGKILL, a node with 512 MiB of heap and a 56 MB document store exited
   with `OutOfMemoryError`. A copy of it, started with more heap, held 275 MB of `long[]` and 93 MB of `byte[]`; the cluster had 1,144 arcs.
   Only a write to an arc evicted its results, a split copied all of them into each piece, and the ring never shrank. Idle arcs now evict
   their results, sooner under memory pressure, and rings shrink. For the final read of that run, the node was started separately with 4 GiB.
   After the fix, one node held 50 MB of `long[]` at the end of a run with more operations.
6. **An empty member did not rejoin when all of its seeds had been removed.** n13 had the seeds n1 to n8, which had all been replaced, and
   retried them for the whole two minutes. It used the addresses of the peers that connected to it only if it had no seeds at all.
   Three nodes reproduce it: erase one and restart it with an unused address as its seed. An empty node now tries both, and that case rejoins in about a second.
   `ClusterJoinerTest` is that case, and times out without the fix.

The first three runs of seed 4 were meant to last an hour. The third added SIGTERM to the faults, which changed their sequence, and
raised the rate from 6,000 to 9,000 calls/s.

Three logs had 174 to 277 MB on disk with a checkpoint interval of 128 MiB. After a restart that leaves logs without a replica, a checkpoint
waited until all replicas were applied at one instant. A script in `RegressionTest` shows that this instant need never come: a follower with a slow
store, under a stream of patches, took no checkpoint. The logs are kept only for splits that the restart replays, so each replica now has to reach
the commit index with which it started, not its current one.

## Overload

`scripts/faults overload`: three nodes of 1 GiB share 2 cores, and four clients without an in-flight limit send 180 pages of 10 KB for every 35
writes. Single runs.

| Version | Machine | Peak calls/s | At 5 times the peak | After the load drops to a third of the peak |
|---|---|---|---|---|
| fc13e1a | Idle 8-core VM | 29,143 | 3,300/s (11%); most calls time out | No success for 10 s |
| 1a9c273, router sheds load | The same | 27,392 | 8,306/s (30%); refusals take 4.3 s at p99 | No page for 5 s |
| a3e48db | Shared | 29,623 | 14,721/s (50%); refusals take 4.8 s at p99 | Normal in the fifth second |
| b163f9c, nodes bound active reads | Shared, load average 100 | 43,993 | 45,623/s (104%); all others refused, 0.9 s at p99 | No refusal after the first second |

Memory stayed within the limit in each (at most 970 MiB resident). At a3e48db the nodes accepted 58,000 reads/s and delivered 9,000.
Peer frames fell from 7,000/s to 150/s, so each iteration of the event loop took on about a thousand reads. A third to a half of the reads
had been sent on to a follower, and about half of the probes were hedged. Admission was bounded only by bytes and by 16,384 pending reads, and a
connection with unsent output was paused, so the queue moved into socket buffers where nothing could refuse it. Twelve clients that
stopped reading made 18% of the other calls fail over 30 s.

At b163f9c the command still reports two violations. Page p99 in seconds 6 to 10 after the overload was 28 ms, against a budget of 15 ms;
it was 39 ms before the overload, so this machine cannot decide that check. With the twelve stalled clients, 2.5% of the other calls were
refused and page p99 was 541 ms. That is a real miss. [node-overload.md](node-overload.md) continues from here.

## Fixed ports in `FaultHarnessIT`

Two builds that ran at once both failed this test, because it always used ports 29900 to 29904. One could not bind; the clients and a restarting
node of the other reached the foreign cluster and got `UNAUTHENTICATED`. A third run, started while those ports were still held, could not bind
either. Run separately and unchanged, it passed in 54 s on 16 cores and in 158 s on 2. It now reserves its ports as the tests of `cli` do.

## A timeout of `FaultHarnessIT` under load

It timed out once at a load average of 89; that log is lost. On four cores, its schedule passed beside 10 busy loops. Beside 32, `drain` exited with `no node supplied the topology within 5000 ms`.
That needs no fault: with and without a paused peer, 14 such commands at once on one core all succeeded, and 30 all failed. A starved JVM does not connect within the 5 s. Nothing was changed then. Later, four tests of one CI run failed that way at load averages of 130 to 220. The first call loads classes for 0.45 s on an idle core, so commands now have a read timeout of 10 s.

## After the tree of members

One default run on 6885d86, with seed 21 and six cores, passed every check: 23 rounds and 1,542,410 operations. No run of an hour was repeated on this code.

## Damage, full disks and maximum-size calls (P9)

Release 0.1.0 passed 31 million operations here, and still lost most documents when one bit flipped on each of three nodes. The harness damaged one node per
round and then erased it, no disk could fill, and its largest document had 2 KB.

**Damage on every owner must leave an intact copy of each document**, or a loss proves nothing.

| Option | Result |
|---|---|
| Random offsets on all three owners | Not built. Three flips can hit the same document, and the harness could not tell. |
| Read each table's index to find the keys of a block | Not built. It ties the harness to RocksDB. |
| Random offsets on two owners | Chosen. It also reaches indexes, footers and metadata. |
| Store one document of 32 KiB of random text per owner, and search the files for it | Chosen for all three owners. LZ4 copies such text literally. An entropy coder would hide it, and the round then fails instead of passing without damage. |

Wrong guess: that a clean stop flushes the tables. It does not; the checkpoint after a start does. The first version found no file and said so.

**Full disks** are ext4 images on loop devices, with a filler from `fallocate`. tmpfs would have used memory for the filler, and has no delayed allocation.
The first version could free the space within two seconds of the first refusal, so disks now stay full for 15 s.

**Maximum-size calls** are shared with the simulator. A history holds the name of a document's padding, not its 4 MiB. A reply may end early only
if it has a cursor and at least 11 MiB, and then it claims nothing about later documents.

| Fault | Release 0.1.0 |
|---|---|
| `damage_all_tables`, `damage_all_logs` | The arcs of the three owners were unavailable until the run ended |
| `damage_running_nodes`, `damage_stopped_nodes` | Five quarantines in four rounds; the third owner rebuilt them, and no answer was wrong |
| `disk_filled_by_writes`, `disk_filled_externally` | The node exited with `No space left on device` |
| `maximum_requests` | Three of five nodes exited with `OutOfMemoryError` |

The second row would have passed, so a quarantine in such a round is now a violation. Findings while the fixes were written:

7. **A copy was made from a damaged table.** A node was killed between a flush and the copy of the new metadata table, one bit flipped, and the next start
   copied the damage and quarantined the stores. The copy is now synced before the manifest names the table.
8. **Nodes exited at the last free byte**, a second after they had begun to refuse growth, while only the document store waited for space.
9. **A kill no longer tested the recovery of a distrusted disk**, once a restarted process could prove its disk current from shared memory.
   Each round now deletes that memory on none, half or all of the nodes.

In the simulator, the full-disk fault did reach followers, but one node at a time, and a restart cleared it. It now hits several nodes and outlasts restarts.
A seed with maximum-size calls logged up to 2.5 GB, which the simulated log retained after deleting it; it now frees deleted records.

Runs after those fixes, at 1,000 calls/s on 32 shared cores with a load average of 80 to 215:

| Seed | Rounds | Operations | Faults | Result |
|---|---|---|---|---|
| 2 | 16 | 385,535 | 33 bit flips among old disks, partitions, a full disk and maximum-size calls, before finding 9 | Passed |
| 1 | 20 | | Full disks, kills, pauses | Void: its directory was deleted by mistake before the final checks |
| 1 | 11 | 437,894 | The same, with disks full for 15 s and reboots | Passed |
| 1 | 30 | 820,180 | All, in 20 minutes; 22 bit flips, 25 reboots | Every promise passed |
