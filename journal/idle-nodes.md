# The CPU of an idle node

The target is 1% of a core. At 1,000 nodes an idle one used 2.5 to 3.5%. A profile was flat: the cost was about 170 wake-ups and
system calls per second with cold caches, for five heartbeats per second to and from each of 16 peers. We first concluded that fewer heartbeats
must mean a slower failover. That is true only of a failover that nobody waits for.

## Options

| Option | Outcome |
|---|---|
| A longer interval for everyone | Not built: a write would stall for several seconds after a pause. |
| Fast heartbeats for each pair with recent traffic | Not built. A follower that is not the witness may have no traffic with its leader, yet must give the pre-vote. It would need activity per arc. |
| One state per node, active or idle | Chosen. |

Any request, consensus message, epoch or change of a peer's state makes a node active for 10 s. Status requests do not, or monitoring would keep
every node active. An idle node sends a heartbeat every 3 s and answers each heartbeat of an active peer, which the protocol already did for
nodes without a shared arc, so no message changed. A client polls the followers of a silent leader, and that starts their timeouts.

Simulated time from the start of a write on idle nodes to its success (`IdleNodesTest`):

| Fault of the leader | ms |
|---|---|
| Killed | 30 to 40 |
| Paused | 660 |
| Cut off from its peers but not from the client, which then polls only every 100 ms | 860 |

The cost: without any request, a silent node is noticed after up to 7.2 s instead of 0.8 s.

Two smaller sources were removed with it, and not measured separately. Every node ran the controller's 200 ms timer, leader or not. And each
report to the controller came after more than 600 ms of silence, so both sides took the other for newly reachable and exchanged heartbeats.

## What remains

On separate machines the event loop fell from 1.8% to 0.2 to 0.3%. The rest is ZGC's director thread: 0.35 to 0.7% with eight nodes on a
machine, and 0.6 to 1.1% with one. We found no option that sets its rate. Another collector would avoid it, but the pauses in
garbage-collector.md cost more than half a percent of a core is worth.

At 1,000 nodes the median is now 1.1%, so the target is still missed. That sample was taken 30 s after the cluster's creation, with the compilers at a mean of 0.4%.
After writes, a node also becomes active each time that it evicts their recorded results, for up to five minutes.

## A second pass

Counting the wake-ups of each thread in a cluster of nine found no polling thread of ours. ZGC's director wakes 98 times per second, and the JVM's monitor deflation 4 times. Two sources were ours:

- Reports kept the controller's leader active, so each of its peers answered five heartbeats per second: 16 wake-ups of the event loop per second instead of 11.
- Every node checked once a second whether it had been removed. It now checks at each epoch.

At 1,000 nodes the event loop now wakes 5.6 times per second, and takes 0.28%, about as much as before. The median node uses 1.01% at 30 s after the cluster's creation, and 0.98% after three minutes.
We had expected more from waiting: the compiler fell only from 0.2 to 0.07%, and collections added 0.08. The director's 0.59% keeps half of the nodes above the target.
