# Forked histories

## The problem

Copy the disks of n1 to n3, move everything to n4 to n6, pause those, and start the copies. In 0.1.0 they recovered as after a power cut, served old documents and acknowledged 20 writes.
When n4 to n6 woke, both sides used the same cluster id and epoch numbers. The old nodes adopted the newer topology and deleted the writes, one new node never became ready, and `status` showed nothing.

## Where to check

Every data arc needs the controller to confirm a recovery of all its owners. So only the controller's own recovery needs a guard (`HistoryGuard`).

- Withholding the vote of a node that has evidence was the first idea. It would also block an election that a running instance proves safe, and it cannot use the evidence of the other 237 members.
- Chosen: the candidate asks every member for its status. A later epoch is adopted, not treated as an obstacle: the controller stores it again, so a rollback of only its own disks costs nothing.

## Telling two histories apart

| Option | Outcome |
|---|---|
| A hash chain over all epochs | A node that is behind cannot check a delta without every link. Not built. |
| The Raft term that committed each epoch | A fork that commits no epoch looks like a node that is merely behind, and then deletes its writes. Not built. |
| **One record per recovery, in an epoch of its own** | About 40 bytes per power cut. Frames carry the id of the last one. |

The first order of two histories was a guess, by epoch and wall clock. It [lost data and was replaced](guessed-order-of-histories.md).

## Wrong guesses

- We compared a client's epoch with the cached topology. After an ordinary power cut the cache is often one epoch behind the controller's log, and 47 of 400 seeds never recovered. The comparison now uses the log.
- One round of the survey missed a client that reported 300 ms later, while the round waited for the paused members. There are now two.
- We expected the two sides to meet by themselves. Idle nodes that share no arc exchange nothing, so they ran side by side for 120 simulated seconds. The controller now sends a frame to each silent member every 10 s.
  That missed removed members: an independent check still found both sides serving after 45 s. Contacting only those among the seeds was not enough either; see below.
- The changed timing exposed an old bug: a follower that was once slow was never pinged again, so the client stayed at two round trips per read (8.0 ms instead of 3.8 in the simulator).

## Removed members

With n4 to n6 restarted on their own seeds, both sides of 0.2.0 still served after 30 s. A peer connection to every removed address would hand the root token to whoever listens there by now.
Addresses in a client's report would let a write token direct that root token anywhere. So the controller's owners send an announcement: their address and an HMAC of it under the root token.
Only a node of the same cluster can verify it, and that node then fetches the topology as it does from a seed.

## The watermark as evidence

| Option | Outcome |
|---|---|
| Treat a disk behind its watermark as a damaged log | Stops an arc with two old disks and one current one. |
| Stop the controller if all its owners are behind | Misses a third node that has been down since the copy, and arcs on other nodes. |
| **The epoch in the watermark for the controller, and a flag in the votes of each data arc** | The epoch is exact, and ends by itself when a member supplies it. An arc waits only if no owner may be current. |

A start replaces the watermark, so both are logged: the epoch with each append, and the flag until the replica is admitted again.

## A watermark that went back too

Two nodes restored with their `/dev/shm` reuse their incarnation ids, and form a quorum.

- A follower could report a leader that contradicts its committed entries. But both histories often elect the same term, and then the logs match by term and index. It also does not say which side is old. Not built.
- Chosen: processes that keep their incarnation ids continue one sequence of appends, which heartbeats carry. A peer that has seen a later number, or a later lineage, has proof. It drops the frames of that process, which quarantines its stores.
- We first let any new lineage end all earlier ones. In seed 77 a delayed heartbeat of a dead process then got the running one accused. A lineage now ends only the one that wrote its disk, which no order of arrival changes.
- The peer at first did not store what it had seen. [It now does](rolled-back-watermark.md).
