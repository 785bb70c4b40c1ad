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

The history that recovered first loses, since the other had passed that point. Both may have recovered from the same epoch, as when disks are copied during a full stop; the wall clock then picks the later one, which decides
only whose data is set aside. A `cluster recover` overrules both, or a lost machine that returned after months would replace the cluster.

A loser gives up its data only after the winner's controller has confirmed a quorum. Otherwise one old node with one more epoch would empty every other node.

## Wrong guesses

- We compared a client's epoch with the cached topology. After an ordinary power cut the cache is often one epoch behind the controller's log, and 47 of 400 seeds never recovered. The comparison now uses the log.
- One round of the survey missed a client that reported 300 ms later, while the round waited for the paused members. There are now two.
- We expected the two sides to meet by themselves. Idle nodes that share no arc exchange nothing, so they ran side by side for 120 simulated seconds. The controller now sends a frame to each silent member every 10 s.
  That missed removed members: an independent check still found both sides serving after 45 s. They are now contacted if they are configured seeds; any other address may belong to a stranger by then.
- The changed timing exposed an old bug: a follower that was once slow was never pinged again, so the client stayed at two round trips per read (8.0 ms instead of 3.8 in the simulator).
