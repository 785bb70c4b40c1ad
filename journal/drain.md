# Drain and resume

Targets: each within 5 s at 1,000 nodes and 32,000 arcs, without stalling the event loop of the controller's node, which serves pages too.

## Many small epochs

The first version ordered every fence in one epoch, which the controller sent to each member. By estimate that is 3 MB per copy and
3 GB from one event loop. It was replaced without being run at that size:

- An epoch takes about 512 rows. The first holds the drain state, and the rest follow 15 ms apart. The missing orders follow from the
  topology, so the next leader finishes them. A new drain waits until a resume has ordered all of its fences open.
- Epochs go down a tree with a fan-out of 8: four hops to 1,000 nodes. A node that is missed fetches the epoch from any peer.
- A topology is two sorted arrays. Before, each epoch copied a map of all arcs on each node, and rebuilt a tree on each client.
- A report after a change holds only the changed arcs. Resume spreads its status requests, and evaluates them on a worker thread.

`LargeClusterTest` runs the real controller and reporters on virtual time, with fake arcs and instant delivery of epochs. Draining
250 of 1,000 nodes takes 2.1 s and 94 epochs, and the resume 3.0 s. The time for an epoch to reach 1,000 real nodes is not measured.

In that test, on a saturated machine, the longest task of a drain or resume took 7 to 15 ms of CPU, and 20 ms before compilation.
Building the list of pending arcs on a worker thread lowered that to 5 to 9 ms, and left the 20 ms as it was.

## A delayed request

The simulator found a drain that reported success with its arcs open: while it waited, a resume and another drain had committed, and
it saw only "draining, nothing pending". The answer now lists the drained nodes. Likewise a copy of a resume, delayed in the socket
of a paused node, could end a later drain. Both requests now carry the epoch that their caller saw, and are refused if the cluster
state has changed since. A delayed copy of a resume that was refused can still succeed later, though only by passing the full check.

## Real processes

All nodes shared one machine.

`scripts/benchmark-migration` drains 3 of 12 nodes at 10,000 pages/s. Three runs, with no failed page:

| | Runs |
|---|---|
| `drain`, with the start of its JVM | 2.2, 1.6, 1.4 s |
| `resume`, likewise | 1.9, 1.3, 1.3 s |
| Page p99 before, worst 5 s window | 3.2, 2.8, 2.4 ms |
| Page p99 in the 5 s in which the drain starts | 6.9, 6.1, 6.8 ms |
| Page p99 in the next 5 s, with the resume | 3.8, 3.4, 3.3 ms |

The first window is within the 15 ms budget but more than doubles, with a slowest page of 45 to 59 ms. An untested guess is that the
first refusals deoptimize compiled code in every process at once.

`DrainIT` covers a paused peer, a restart of all nodes and a backlog, and `scripts/faults` a peer that is cut off. One more run cut off
one of six nodes with nftables, drained or not, and with or without a gateway on its side. In all four cases every write to a fenced
arc got `DRAINING`, other writes and all reads succeeded, and resume named the peer. The 189 writes on the peer's side ended as
`OUTCOME_UNKNOWN`, and no fenced document changed its version. `drain` took 4.6 to 4.7 s and a refused `resume` 2.2 to 2.6 s; both
wait for the silent peer's status until a timeout.

## 1,000 real processes

125 machines with eight nodes and four cores each. The command used to connect to every node for its report, and took 6.4 to 6.9 s for 60 nodes and 11 s for all.
Now the controller, which has those connections already, polls the members. In the same step the command stopped fetching the whole topology three times, and
the relays of an epoch were spread over the machines and encode it once; the first eight relays had all been on one machine. Three rounds on a new, empty cluster, without a class archive:

| Seconds | First | Second | Third |
|---|---|---|---|
| `drain` of 60, `resume` | 6.8, 3.3 | 3.8, 3.0 | 3.0, 2.7 |
| `drain --all`, `resume` | 6.4, 7.0 | 5.4, 5.3 | 6.0, 4.7 |

No live node was listed as unconfirmed. `--all` takes 79 epochs, half of which only copy the reported fences into the rows. The reports already prove those commits, so a
caller no longer waits for these epochs when there are several, and the next epoch follows within 5 ms of a commit instead of 15. Larger epochs were not tried, since each blocks every event loop.
With both changes and a class archive, three rounds of `--all` took 3.6 to 4.5 s for either command.
