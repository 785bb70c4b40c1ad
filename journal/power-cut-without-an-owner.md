# A power cut after which an owner of the controller stays down

## The problem

After a reboot of most of its owners, an arc elects a leader only with the votes of all its nodes, and only once the controller has confirmed who those are. The controller
recovers by the same rule. So with 8 of 9 nodes back every request failed, also on the 145 of 213 arcs that had all their owners.

## Options

| Option | Outcome |
|---|---|
| The controller recovers from a majority, and trusts their disks | X and Y commit an epoch while Z is down. X stays down, and Y starts on an old disk. The history forks, and X's return stops the cluster until an operator discards one side. |
| The same, but an epoch is published only once more members have synced it than a recovery may lack, plus one | Safe, and the controller works again. But every epoch then waits for members: for a majority of them if a zone of three may be missing, and for 4 of 5 if two of five may. It needs staged epochs on all members, a joint rule while the members change, and a returning owner that discards committed entries. Not built. |
| **The controller does not recover. The arcs continue provisionally, on what a majority of its owners has logged.** | No epoch is lost, skipped or used twice, because none is committed. Ordinary epochs wait for nothing new, and any number of other nodes may be missing. |

The price is a cluster without a controller until the machine returns or the operator runs `cluster recover`. The machine's other arcs need that same command.

## The protocol

1. The candidate of a data arc has the votes of all nodes of the arc, and the controller does not answer.
2. It asks the controller's owners for their logs (`ControllerWitness`). An owner answers once it has waited 2 s for an unreachable owner, has published the epochs that it has applied, and has polled all members.
3. It needs a majority of answers, adopts their topologies, and stops if a client or a watermark has an epoch that none of them has logged.
4. Each voter confirms that it has the same epoch as the candidate, and stores that the recovery is provisional (`ProvisionalHistory`).
5. The candidate counts the votes again, by that topology.

## Why one old or empty disk costs no answer

**Writes.** The argument needs no topology. Take the first committed entry that the candidate lacks. It was committed by a majority of a voter set of the candidate's last membership, and all nodes of that membership have voted.
A set has at least three voters, so one voter with a current disk has acknowledged the entry. If it still has the entry, it refuses its vote. Otherwise it has deleted its replica, which follows a flush of the topology that
moved the arc away. Step 4 gives the candidate that topology, and step 5 then requires the votes of the new owners. An arc with a smaller voter set waits for the controller.

**Drains, resumes, splits and moves** are entries of the arcs' own logs, and are reported only once those have committed. So they are writes. Only the controller could undo one, and it commits nothing.
An operation that a known epoch requests is committed, and may proceed.

**Revocations** hold on each node from the moment it has their epoch, and `token revoke` waits until each reachable node has flushed it. It names the others. An old disk gets the epoch again from any member that answers the poll, before step 4.
If the only nodes that stored it are the missing ones and the old disk, then the command has named every other node as unconfirmed.

**The controller** later recovers by the old rule, from all of its owners, so it keeps every epoch.

## More than one old disk

Steps 2 and 3 are a quorum read of the controller's log: without an old disk among them, a majority holds every committed epoch. The last entries may not be known as committed. A node that one of them adds to the arc
or to the controller therefore takes part in step 4: it flushes that epoch before it holds a replica. We first let such an arc wait, which would have stopped everything after a power cut at the start of a move of the controller.

A member's topology is flushed only at a checkpoint, so it can be ten minutes old, and a follower stored its commit index only with the next entry. An arc that had just left the missing node would have waited for it.
So owners store their commit index 5 ms after each epoch.

If all reachable disks are old and nothing objects, the arcs serve old documents, as they do today when the controller recovers on such disks. But the controller then records its recovery, which identifies the fork. Here
the stored epoch of step 4 replaces that record:

- Responses name it, and a client that has seen a later epoch refuses them. Its report stops the nodes until they have that epoch.
- A node admits no frame of a later epoch before it has checked that topology. If an arc that it has recovered was changed there before any recovery of the controller, the node keeps its stores and stops serving.

Clients of 0.3.1 ignore the field. We first served them, but they could then read the fork until their report arrived, although release 0.3.1 promises that they never do. So a provisional node refuses their reads and writes, as
that release does without a controller. Because of that, a node checks every 10 s whether the controller is back, and not only after an epoch.

One weakness remains. A history whose later epochs change none of the node's arcs is adopted: it looks exactly like a returning owner beside one old disk, which must need no operator.
Treating every later epoch as a conflict was rejected for that reason: it would stop a cluster with one old disk, to protect one in which all owners of an arc and the answering owners of the controller are old.
`ProvisionalForkTest` has that case as an expected failure.

## Arcs that lack an owner

Two rebooted owners of three cannot rule out that one has an old disk and that the other missed the last writes. The setting `auto_recovery_delay_millis` trusts them after a delay, which is ordinary Raft. It is off by default.
It applies only if a majority of the voters has whole logs, no voter is known to be old or damaged, and the remaining nodes are unreachable. The election still needs the confirmation above, and that of the controller needs its poll.
It logs no `RecoverArc`: on current disks nothing is lost, and that entry would abort open transactions.

## Measurements

Real processes that share four cores of a loaded machine, one run each. All nodes were killed, lost their watermarks, and were started one by one. A gateway read 300 roots.

| Cluster | Missing | Roots served | After the last start |
|---|---|---|---|
| 9 nodes in 3 zones | One owner of the controller | All 198 without it | 1.5 s |
| 8 nodes in 4 zones | One zone | All 90 without it | 2.1 s |
| 9 nodes in 3 zones, auto recovery after 3 s | One zone | All 300 | 3.3 s |

In the first two, the command that `status` printed continued the other arcs, and every value was right.
In the simulator, 240 nodes in four zones started together without one zone, which had two of the controller's five owners. Of the 1,200 arcs with all their owners, 941 had a leader after 4 s and the last after 10 s.

## What the tests found

- In 4 of 1,200 seeds an arc had all its owners and no leader. One owner had missed its split and still held the range in the parent, which needed a missing node. Such an owner cannot vote in the child, because the parent may yet
  create it. The arc waits, and `status` now names it with the parent's nodes.
- The setting was lost in a power cut directly after it was set. Nodes now flush it.
- The first election of every cluster tried a provisional recovery, since the controller has no leader yet. A node now waits 1 s for the controller.
- Seeds that drew the old, the lagging and the missing node independently did not find a planted trust in any majority within minutes. They now draw three owners of one arc.
