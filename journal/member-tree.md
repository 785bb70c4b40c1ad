# Reports and status polls along a tree

At 1,000 nodes, each of the controller's five nodes had up to 1,000 connections, and the leader took 500 reports per second and 29% of a core. There were four causes:
every node reported directly, drain and resume polled every node directly, a node kept reporting to whichever follower had once relayed for it, and no connection ever closed.
fleet.md records that we first rejected a tree, because relays would not be idle and each hop would cost a report interval. Both objections were avoidable: a relayed
report is not activity, and a relay holds one for 400 ms, or for 25 ms if it reports a change.

## Options

| Option | Outcome |
|---|---|
| The controller pulls all reports through the tree | Not built. A split or a fence would wait for the next round, or rounds would have to be fast for a whole migration. |
| A relay answers a poll once its subtree has | Not built. One silent leaf delays every ancestor, which then looks silent too. |
| Relays push batches of reports, and stream the answers to a poll | Chosen. Bodies stay encoded, so a relay only copies bytes. |
| Omit a report that has not changed | Not built. It needs a way to ask for lost bodies, and saves nothing under load. So the leader's bytes, unlike its messages, grow up to 500 reports per second. |
| Reuse the last plan if the planner's input is equal | Built. The planner was allowed a fifth of a core. Its gain was not measured separately. |
| Relay the confirmations of recovery elections too | Not built: recovery from a power cut should need as few nodes as possible. After a start of all nodes, most of them still call the controller, and those connections close within a minute. |

A report carries its age, since the controller derives write rates from the intervals between reports. A node counts as down 3 s later for each level of relays.
Resume is as strict as before: an answer carries the random id of its poll, and a node is named only after a direct call has failed too.

## Relays that fail

| Fault | Response |
|---|---|
| Silent | A child reports to the next ancestor after 1 s. In a poll, the parent queries the grandchildren after 0.5 s. |
| Reaches its children but not the controller | It refuses reports after 2 s. |
| The controller is down | By that rule every node would soon call it. So a relay that was refused itself waits a minute before it refuses. |
| Answers, but its timers have stopped | **We missed this one.** It acknowledged reports, never sent them on, and by its own clock never failed. A drain hung in 9 of 3,000 seeds. The children's periodic reports are now its clock: it refuses the third without a batch in between. |

The seeds have at most seven initial nodes, so they draw a fan-out of 1 to 3 instead of 6. After that fix, 8,000 passed.

## Simulated

`scripts/simulate --scale 1000`, one run each. The busiest node, with sent and received messages counted:

| | Direct | Tree |
|---|---|---|
| Idle, messages per second | 1,759 | 90 |
| Idle, peers | 809 | 19 |
| First elections, peers | 800 | 748 |

At 100 nodes the tree alone lowered 431 messages per second to 161. Most of the rest were heartbeats, because reports kept the leader active; periodic ones no longer do.
A resume there involved at most 20 peers of one node instead of 99. A simulated drain of all 1,000 nodes did not finish in 12 GB of heap, before or after.

## 1,000 processes

One run, on 25 machines with a fifth of a core per node. The run before the tree had half a core per node and heartbeats at half the rate, so the times are not a controlled comparison.

| | Direct | Tree |
|---|---|---|
| Connections of the controller's leader | Up to 1,000 | 21 idle, and 29 after drains, also with a paused relay |
| Its idle CPU | 29% | 14%: 5 each on the event loop and on a worker, which still summarizes all reports for the planner and the splitter |
| `drain` of 60 nodes, first and third round | 4.8, 2.5 s | 12.5, 3.5 s |
| `drain --all`, first and third round | 4.5, 3.6 s | 16.6, 5.4 s |

The drains got slower, and we do not know how much of that is the tree. They became three times faster over three rounds, which points to 40 processes compiling the same code on 8 cores.
But a report now also waits for up to three more event loops on those machines. In the simulator, which has no CPU time, the tree added nothing to a drain of 100 nodes and 50 ms to the resume.

Leaving the confirmations direct cost more than we had guessed. 18,500 TLS handshakes timed out during `cluster init`, which took 136 s in two attempts.
