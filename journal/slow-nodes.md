# Writes beside a slow node

With 30 ms of delay on one of twelve nodes, every write to its arcs took twice that for as long as the fault lasted: the leadership stayed with its preferred node
however slow that was. A restarted node got all of its leaderships back at once, and the tail reached 189 ms. The target: from 5 s after a fault begins, a write p99 of at most twice its
value without the fault. [owner-scoring.md](owner-scoring.md) covers reads.

## Who decides, and from what

| Option | Outcome |
|---|---|
| The controller moves the preferred leader | Not built. It needs reports, an epoch, and a controller that is not itself on the slow node. |
| Followers depose a leader that they find slow | Not built. It leaves writes in doubt, and one bad link would suffice. A node too slow to hand over is already replaced as silent. |
| Round trips of heartbeats alone | Not built. Ten samples per second miss most of the stalls that 5% loss causes. |
| The mean delay | Not built. Loss and freezes hardly move it. |
| Each node compares its own tails with those that its peers report | Chosen. |

Each frame carries its sender's clock. The receiver keeps the highest difference to its own clock per heartbeat interval, and reports it back. The sum of both directions is a round trip
without the clocks' offset. A window holds one such maximum per interval, so one long pause is one sample, and a repeated stall is many. A node takes the median over its peers,
because its own fault lengthens every link, and a peer's fault only one. The disk has a second window: the longest sync, or a whole interval while applying waits for the store.
Reads of the store are not measured, since a heavy reader would move leaderships.

Wrong guesses:

- **The same percentile on both sides.** We compared each node's fourth-longest of 20 intervals with its peers'. With 5% loss on all six simulated nodes that moved 193 leaderships in 10 s: a retransmission timeout is so rare that
  some nodes had four and others three. A node must now be late twice as often as its peers as well: fourth against second, or twelfth against sixth. That run moves none. The second pair is for a constant delay among peers with rare long stalls.
- **Recovery at the first good round.** On real processes the verdict changed every 1 to 2 s under loss. Clients move reads by it, so it now holds for 2 s.
- **No measurement means no delay.** A node that had lost one of its two peers reported 0, and the healthy third node then found itself slow.
- **Clients would learn it from the node's replies.** They stop reading from a delayed node before it calls itself slow, so few saw the flag. With 100 clients, each presumably learned each arc's new leader
  through the slow node: the write p99 stayed at 30 to 60 ms for the whole 15 s. A write now goes first to an owner with a clearly better score. With 30 clients the p99 was then back in the fourth second.

## Returning

Each leader admits a recovered peer for a tenth of the arc ids per second, so no node has to coordinate. A starved node looks healthy once its load is gone, which is why the delay before the first step doubles with each relapse.
In one real run, the worst second of the 30 after a restart had a write p99 of 50 ms. There is no run to compare it with.

## Results

Simulated, 150 writes/s and 300 reads/s per node from 50 clients, one run. Write p99 in ms, from 5 to 11 s after the fault began; 2.7 to 2.9 without one. Each leadership moved once, and no write failed.

| Fault on one node | 3 nodes, before | After | 9 nodes, before | After | Last leadership gone after, s |
|---|---|---|---|---|---|
| 100 disk operations/s | 3.3 | 3.2 | 3.0 | 3.0 | 0.7 |
| 30 ms of delay | 62 | 3.2 | 62 | 3.0 | 0.8 |
| 5% loss | 248 | 3.0 | 146 | 2.8 | 1.3 |
| Starved CPU | 27 | 3.2 | 23 | 3.0 | 0.7 |
| Freezes | 50 | 3.0 | 30 | 2.7 | 1.3 |

A leader already committed with its two followers, so a slow disk alone gained nothing here. When the delay moves to another node every 4 s, one second of each four is slow on nine nodes.
On three nodes two or three are: while the windows still hold the previous fault, every link looks slow.

Real processes: `scripts/benchmark-slow-node --rate 400 --seconds 12` with 30 clients, on four cores of a machine with a load average of 60 to 220. One run per column. The median and the worst of the write p99 of each second,
in ms, from the sixth second on. No request failed.

| Phase | Before (2868cc2) | After | After (f6050de) |
|---|---|---|---|
| No fault | 7.9; 11 | 18; 35 | 7.6; 68 |
| 10 ms of delay each way | 46; 47 | 9.6; 36 | 12; 17 |
| 5% loss | 16; 82 | 13; 22 | **21; 139** |
| 100 disk operations/s | 6.7; 15 | 7.2; 8.0 | 12; 15 |
| 3% of a core | 40; 43 | 12; 18 | **23; 48** |
| Freezes | 52; 66 | 7.4; 16 | 12; 16 |

The machine's noise is as large as the target, and the last run misses it twice. With 3% of a core, the leaderships had moved by the third second, and the seconds after the fault were as slow, so that is probably noise.
**Loss is a real miss:** on a short link most lost segments are repaired within about 10 ms, which is close to the margin of 8 ms. The node found itself slow after about 2 s in one run, and 11 s in the other.
A lower margin is untried; it would also move the reads of healthy nodes with short stalls. The kernel's count of retransmissions would be a sharper signal.

An earlier run at 750 pages/s per node with 100 clients saturated the four cores during its warm-up, stalled for seconds outside the faults too, and failed 26,133 requests.

## Commit indexes

A follower learned of a commit at the leader's next tick, 5 to 15 ms later, and acknowledged that at once. Now the announcement shares the next frame to that node or leaves after 3 ms, and its acknowledgement waits for any frame.

| Simulated frames per write, heartbeats included | 150 writes/s per node | 600 |
|---|---|---|
| 3 nodes, before; after | 6.05; 4.89 | 4.29; 3.86 |
| 12 nodes, before; after | 6.24; 5.39 | 4.35; 4.09 |

Two real clusters side by side on four busy cores, writes only, one run: 594 and 622 writes per CPU-second at 150 writes/s per node, and 1,814 and 1,850 at 600, before and after. That is within the noise.
The median write took 2.7 and 2.8 ms at the lower rate, and 7.6 and 10.4 ms at the higher, when a test saturated the same cores.

A leader compacts an entry as soon as all have stored it, and a probe counted every compacted entry as affecting the read. So it rejected a follower's answer for every root of the arc until the announcement arrived.
The log now keeps the keys of its last 32 compacted entries. We did not measure that by itself.

## The first write of a client

A new client knew no log index of an arc, and sent 0. If that attempt went to a paused leader, the next leader could not tell its retry from one whose result had been evicted, and after 2 s the client reported `OUTCOME_UNKNOWN`.
Waiting for the paused node until the timeout would help only if it wakes in time. Instead, a client without an index from the last 20 s first sends an attempt that no arc accepts, and any owner's refusal supplies one. It works with nodes of 0.2.0.

## Noisy hosts

On [240 nodes](fleet-with-checkouts.md), the logs have 2,258 slow periods in 16 minutes, and the median node had six. Under traffic that was 2.7 per second, and at about 22 leaderships each it accounts for the 60 transfers per second.
The median period began at round trips of 28 ms against 12, or a disk of 41 ms against 15, and lasted 5.0 s. The window and the recovery take 4 s of that, so the disturbance itself lasted about a second, and was over before a transfer could help.

| Option | Outcome |
|---|---|
| A ratio of 4 among noisy peers | Not built. It would also hide a lasting delay of 20 ms. |
| Compare with the worst peers instead of the median | Not built. Two faults would hide each other. |
| Among noisy peers, confirm for 3 s instead of 0.3 s | Chosen. That is longer than a burst stays in the window. Peers are noisy above round trips of 5 ms or a disk of 10 ms, which held at about nine in ten of the logged verdicts. |

In `SlowNodeDetectorTest`, bursts of one second now give no verdict, and a lasting delay gives one within 4 s. The reaction among quiet peers is unchanged. By the logged durations, about half of the periods would not have begun; **that is an estimate, and no fleet has run with it.**
