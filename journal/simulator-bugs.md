# Bugs that the simulator found

`raft`, `node` and `routing` were written whole before they first ran together, and their first run was in the simulator.
We expected a long series of shallow crashes. There was one. The other bugs each needed between a hundred and ten thousand
seeds. Seed numbers refer to the code at the time of the failure.

## Wrong answers and data loss

**A refused write took effect** (seed 3577). A leader was paused with a first attempt in its socket. Meanwhile the client
retried and a drain began. The leader then refused the first attempt with `DRAINING`, marked as final, and the client
reported that although the retry was applied. The code assumed that an attempt without `isRetry` has no sibling, but its retry
can overtake it. Now no refusal at admission is final for a fence; only the log makes one final.

**An old disk copy won an election against committed entries** (seed 7836). Terms were not stored. A recovery in which
all voters have restarted instead raised the term by a random 2^24 to 2^25, so that no forgotten term would be reused. That
makes terms distinct, but not increasing:

1. n2 won a recovery with term 209,532,725 and stored its first entry. The power failed before any other node stored it.
2. n2's disk was emptied. The arc recovered with term 67,986,319 and committed more entries.
3. n2 was rolled back to the copy from step 1. At the next recovery its log had the highest last term, and it won without
   those entries.

A vote now waits for the disk when its term is more than 2^23 above the stored one. A recovery therefore exceeds every term
that had a leader, and an ordinary failover still needs no sync. Storing every term would have added a sync to each
failover, and terms taken from the wall clock would have made a promise depend on a clock.

Reading the same code showed a related case that no seed has hit. With a vacant seat, two candidates could each win with a
different surviving voter, in the same term. Those elections now also draw a random term and store it.

**A restarted node deleted committed entries** (seed 75714, one of 100,000; the code was also in 0.1.0). An arc was ordered off n4 in
epoch 5 and back in epoch 6, after which n4 acknowledged entries. Its log was durable, but its topology had not been flushed since
epoch 4. After a power loss it adopted epoch 5 from a peer that was also behind, found the arc placed elsewhere, and deleted its
replica. The only other copy of those entries was on a disk that had just been emptied. A node now keeps a replica whose logged
membership is newer than its topology. With that change the seed has the same trace up to the deletion, and passes. Flushing the
store at each epoch would also work, but would write a table file per epoch during a growth. The first 142,000 seeds missed this.

**A stored vote erased the pieces of a split** (seed 10234 on defd111, one of 100,000; the code was also in 0.1.0). A node split an arc, kept the pieces, and deleted the arc
when it moved away, all without a flush. The arc was then ordered back, and its new, empty replica stored its term for a recovery vote. After a power loss the store held the
unsplit arc again. But the replay took that record, which connects to no entry, for the start of a new log, and dropped the split. The pieces were never recreated, and their logs were
discarded. The seed has one replica; a scenario shows it with three, when all of them lose power. Such a record now contributes only its term. It took a new option in the simulator, which
changed what every seed does, to reach this.

**A drain reported success without its fences** (seed 2908). While a drain waited, a resume and a drain of other nodes
committed. The waiter saw "draining, nothing pending". The progress now names the drained nodes, and both requests carry
the epoch that they rely on, so a delayed duplicate cannot undo a later one.

## Crash

**A failed topology condition stopped every replica of the controller** (seed 10, and a fifth of all seeds). The error
message decoded the position as a coordinate, which the controller's positions are not. The entry was committed, so a
restart would have crashed again. Our first guess, the depth filter of scans, was wrong.

## No progress

| Seeds | What happened | Fix |
|---|---|---|
| 241, 1175, 2158 | A recovery needs the vote of every involved node. A learner had the longest log, so it refused all candidates, and it could not stand itself. | Any involved node may stand. |
| 1282 | A node held a piece of a split that the topology did not list yet, and no replica of the parent. It would not create an empty one, because the listed extent overlapped the piece. The parent's recovery needed its vote. | Only an older overlapping arc prevents that. |
| 3861 | A follower's leader had left the membership, so the two exchanged no heartbeats. Its reports kept it "reachable", and the follower never learnt that it had deleted its replica. | A replica also monitors its leader. |
| 3936 | A voter had discarded its state for a snapshot of index 45. The next leader knew only 44 as committed, and needed that voter to commit more. | The snapshot request names the committed entry that it needs. |
| 2342 | A new leader started to finish a transaction from its applied state, while the log had already closed it. The home arc then split, and the phase retried its old extent forever, which blocked every later cross-arc write. | A phase ends when the state has moved on. |
| 19 | A leader's document store hung while its log worked. It kept the leadership and could not evaluate a condition or a patch. | Five seconds without progress count as a stalled disk. |
| 714, 151 | One cut link, between the leaders of two pieces or between a leader and the controller's, stopped cross-arc writes or a drain. | A follower relays such requests to its leader. |
| 33 | The controller's leader had a frozen clock. Its replies kept it "reachable", but it never ran a timer. | Five seconds without a heartbeat make a peer unreachable. |
| 10958 | An arc moved while one owner was dead. The new leader timed the demotion afresh, and a restart in that window left the arc waiting for the dead node. | A move vacates the seat of an unreachable owner. |

The last four rows were invisible to two runs of 12,000 seeds that healed every fault before they demanded progress. Three of them
appeared within 2,000 seeds once a phase demanded progress with one node still faulty.

## Latency

In 502 runs without faults, the slowest single-document writes clustered at 104 to 111 ms. A new arc's first append was
dropped when it reached a follower that was still applying the split, and the retry timer is 100 ms. The follower now
announces itself once it has applied the split.

## Failures of the checks themselves

| Seeds | Cause | Change |
|---|---|---|
| 52 | A first attempt on an old epoch got the recorded result of its own retry, which is right. | The epoch check skips a write whose retry has reached a node on a current epoch. A review found that the first correction skipped it after any retry. |
| 114 | With 8 recorded results, a retry found its result evicted and had an unknown outcome without any fault, as designed. | Such runs first kept at least 256 results, which a review rejected as a weaker workload. They now allow one unknown outcome for each retry that met the eviction floor. |
| 12604 | A node that started during the locality check counted as contacted, with counters of zero. Seed 1344 had the same symptom. | Only a count above zero is a contact. |
| 8283 | A cross-arc read from before the healing finished during the locality check. | The run waits 3 s after the last outage. |

A second reading of the corrections for seeds 52 and 114 planted bugs in scratch copies:

| Planted bug | Seeds that failed |
|---|---|
| No epoch check | 51 of 100 |
| The client reports a stale epoch as an unknown outcome | 11 of 100 |
| No epoch check for retries | 0 of 200: only first attempts had ever been checked. Retries now are too, and 2 of 200 fail. |
| Every retry without a result gets `STALE_FLOOR` | 0 of 200 |
| The client gives up at the first `STALE_FLOOR` of a retry | 0 of 200 |

The last two give no wrong answer, only needless unknown outcomes. The allowance for those trusts the node's own `STALE_FLOOR`.
| 211339 | The search for a linearization used up its 2 million steps. With 30 million it finds one in the same history. | The simulator allows 30 million. An exhausted search still fails the seed. |

## After damage was added to the faults

Three runs, with fixes between them, failed 3 of 50,000 seeds, 10 of 100,000, and 3 of 100,000 (57320, 73042 and 98587).
Each fix of the product has a test that fails without it.

| Seeds | What happened | Fix |
|---|---|---|
| 24744 | **A child arc lost acknowledged entries on one node.** A crash interrupted a log truncation after the child's creation record was gone, with its split not yet in the store. The replay took the child for an empty replica, compacted its entries, and then skipped the checkpoint's copies as compacted. | The listing that names the split restarts the log there. `ExhaustiveRecoveryTest` needed eight steps to reach this, and has a new starting point. |
| 9688 | **`DATA_DAMAGED` although a copy existed.** A leaving owner was down for 0.6 s, and counted as having no copy. `--accept-loss` would have deleted the range. We had blamed this seed on splits. | It counts until it has been unreachable for 10 s. |
| 19515 | **The same error for under a second.** Both followers were suspended behind the write of the damaged document, and one resumed a moment later. | With a lagging source, a loss takes three failed attempts. |
| 14051 | Two suspended followers never asked each other for the documents that they needed. The leader had answered first, with newer and so useless ones. | A suspended replica asks on until it is repaired. |
| 1934, 15742, 19175 | A cross-arc read that outgrew its reservation never ended its commit pauses, and its next attempt extended them to as much as 500 ms. Writes timed out without any fault. We had blamed the locality check for the last two seeds, where a follower's read waited for the paused commit. | An aborted attempt ends its pauses, at the cost of one more request per partition. |
| 18100 | A replica with lost entries installed a snapshot that held its admission. A power loss dropped the record that ended the loss, and a second damaged log then stopped the arc. | The admission of the previous incarnation also ends a loss. |
| 37226 | A coordinator kept a hint to the outgoing leader of a move for 26 epochs, and then sent a read there. | Each topology drops such hints. |

Four parts of the simulator were wrong:

| Seeds | Cause | Change |
|---|---|---|
| 6002 | The hedged attempt of an earlier read took 50 ms, and ran into the locality check. | The check waits until such attempts have ended. |
| 29449, 75777, 77888 | The injector damaged a second log while the recovery of the first was only in memory. After a power loss a majority was damaged. | It waits for the sync of the hard state. |
| 73042 | A node was rolled back to a copy from when it was the whole cluster. It found its history superseded, but the quarantine that follows is code of the server. | The simulator imitates that quarantine, for such a copy only. |
| By reading | `DurabilityMonitor` accepted a reported loss forever after one snapshot request, and any vote near the term of an unsynced entry. | It exempts only entries below a snapshot that was sent, and only the term of a split. |

After the fix for 57320, 3 of seeds 1 to 100,000 failed, and 1 of the next 40,000:

| Seeds | What happened |
|---|---|
| 4704 | A follower was suspended before a split, and the leader restarted, which lost [its state at the split](damage-repair.md#splits). Both followers ended without a new arc, and the leader was damaged before either had its snapshot. That range is lost. |
| 93539 | The history checker gave no verdict. Fixed by a [second search order](history-checker.md#a-second-order). |
| 109479 | A keyed cross-arc write was proposed in a group that ended at another write's failed condition. Meanwhile the arc ran out of memory for keys, and a refusal after a proposal is an unknown outcome. Fixed: a write that was proposed, and a retry that may have been, need no room for their key. |
| 98587 | An idle leader notices a paused peer up to 3.4 s late, but `MinorityOutage` allows 2 s before it reboots another owner. The arc then waits for the paused one. Since fixed: the 10 s until a demotion count from the last frame, and a follower that loses a peer wakes its leader. |

Four of 100,096 seeds failed on a587be5:

| Seeds | What happened | Fix |
|---|---|---|
| 89514 | **`DATA_DAMAGED` although an owner was intact.** Three owners were damaged. A fourth lagged, and delayed its reply to the leader by 1 s. Meanwhile one of the three became intact, but the leader concluded a loss from that owner's old reply. | Before it concludes a loss, a replica asks the damaged owners again. |
| 72759 | **A leader with a frozen clock was never replaced.** The clock stopped just before the node joined an arc, so it never started to monitor one follower, and replied to each of that follower's heartbeats. The replies defeated the 5 s heartbeat timeout, and the follower refused every pre-vote. The leader sent no report, and a drain never ended. We first suspected a one-way partition. | A node replies to at most 10 heartbeats of a peer between two of its own rounds, or 60 while it is idle. |
| 21279, 25499 | **A large write timed out without any fault.** It waited for its turn beside pages, was then refused for an old epoch, and still delayed the next turn by up to 2 s. A few moves or splits used up its timeout. | A write that will be refused for its epoch, or that has a result, is neither held back nor charged. `HeavyUserTest` has the script. |
| 5296, 7196 | **The same symptom again.** After each refusal for its epoch, the write joined the end of the queue, and each attempt could wait 3 s. | The [queue's order and limit](large-write-queue.md) follow the call, not the attempt. `HeavyUserTest` has the scripts. |

Seed 79206 failed on 002b11de:

| Seeds | What happened | Fix |
|---|---|---|
| 79206 | **A salvage copied one chunk per second.** It asked every owner for each chunk, and an owner that was behind the retained log delayed each reply by its 1 s catch-up timeout. With one document per chunk, the salvages took 123 s. No range was emptied. | After a truncated reply, a salvage reads on from only the owners that have more. A loss still takes the replies of all owners. The salvages now take 10 s. |

## How sensitive the seeds are

Each planted bug was also run against seeds 1 to 1,000. The table has the first seed that failed.

| First failing seed | Planted bugs |
|---|---|
| 1 to 5 | keep documents after a move; read through a transaction lock; skip the read probe, the fence check, the epoch check or the cross-arc validation |
| 10 to 63 | ignore the witness's log or term; vote from an old disk; resume around a peer; ignore the eviction floor |
| 568 | acknowledge an overwritten entry |
| none | acknowledge before the sync; forget the term of a recovery; recover without the controller's confirmation |

Applying a retry twice failed seed 1, but as an unavailable arc and not as a double effect. The early acknowledgement needs
the logs of several nodes to hang before a power loss, so that became a fault of its own; seed 3 then caught it.

Seeds alone would miss some serious bugs in a short run, and any change of the code sends a seed down another path. So the
planted bugs are tied to scripts, and seven of the failures above have a script in `RegressionTest`.

## The long run

Seeds 1 to 100,000 all pass on commit 5ba21fd. They took under an hour on 10 threads of a shared machine, and cover
503 simulated hours. Seeds 100,001 to 142,000 pass on five later commits, the last 17,000 of them on 2a83033.
After the overlay, seals and tentative reads were added, seeds 1 to 100,000 failed once on a676acb (seed 75714), and all pass on d84b7a9.
With the tree of members they failed once on defd111 (seed 10234), and all pass on 6885d86.
With the changes of 0.3.0, seeds 1 to 100,096 all pass on bd19a10.

| In the 100,000 seeds of 5ba21fd | Count |
|---|---|
| Client calls | 50,732,997 |
| Faults | 4,257,424 |
| Disks emptied or rolled back | 184,100 |
| Moves of data arcs | 605,776 |
| Moves of the controller | 77,329 |
| Arcs created by splits | 622,954 |
| Cross-arc reads | 7,249,750 |
| Cross-arc writes | 1,655,094 |
| Resumes checked | 68,453 |
| Members removed | 14,523 |
| Outages of one node with progress demanded | 28,650 |
| Nodes declared lost | 852 |

## 1,000 nodes

`scripts/simulate --scale 1000`, one run: 20,001 arcs, no client load, one-way delays of 0.03 to 0.5 ms and syncs of up to
2 ms. Simulated times include no CPU time. Recoveries are sampled every 50 ms and failovers every 10 ms.

| Phase | Simulated time | Messages sent per node, mean | Maximum |
|---|---|---|---|
| Idle, per second | | 83 (81 are heartbeats) | 1,433 |
| One epoch, from the request to the last node (5 epochs) | 2.6 to 3.3 ms | 1 topology update | 24 to 33 |
| Failover after a kill | 20 ms | 1.8 | 56 |
| Failover after a power loss | 760 ms | 61 | 360 |
| Recovery after a power loss of all nodes | 50 ms | 487 | 3,673 |

Idle arcs sent no consensus message, and a failover took 208 to 230 of them, as many as with 12 nodes (204 to 246).

## Tests that were changed instead of the system

| Test | Failure | Change |
|---|---|---|
| `IdempotencyKeyTest` | With 4 recorded results for 6 concurrent writes, an eviction made an outcome unknown in 13 of 20 seeds. | 16 results. It still fails without the fix that it covers. |
| `MaximumRequestsTest` | One kind of patch first succeeded at seed 10, after a change of timing. | Up to 24 seeds instead of 8, which loosens its coverage condition. |
| `MembershipIT` | A repeated first election is recorded as a recovery, as in 11 of 30 simulated starts. | It compares the state before and after the refused commands. |
