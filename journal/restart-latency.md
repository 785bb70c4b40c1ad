# The second in which a node returns

## Problem

A killed node's restart gave one second with a page p99 of 26 to 72 ms, although slow and frozen nodes no longer showed. We suspected that the new JVM got reads or leaderships too early.

## On twelve nodes

`scripts/benchmark-disruptions` gives each node two cores of one quiet machine, with TLS and 750 pages/s each. One run, before the change below, with no error. Shoppers' p99 in the worst seconds, in ms:

| Phase | Worst seconds | The others |
|---|---|---|
| The first split | **44.5, 35.6**, 14.8, 13.1 | Up to 5.6 |
| A kill | **15.9** | Up to 6.1 |
| Its return | **67.1**, 10.4 | Up to 6.1 |
| A zone falls silent | 8.5 | |
| Its four nodes restart | 6.9 | |
| Growth by one node | 9.0 | |

**Four cold nodes cost nothing, right after one had cost 67 ms.** So it is neither a neighbor nor the cold node, but more likely something that a process which stayed does for the first time, as in [code-warm-up.md](code-warm-up.md).
The writes' p99 was 73 ms in that second, which suggests one stall of all calls, and so the client.

## What it is not

**Pages do not wait for the cold node.** `ColdRestartTest` restarts a node whose event loop stalls for 50 to 250 ms at a time, and less over 20 s. With outages of 2, 6 and 13 s, with 1 and 20 clients, and with and without jitter,
no second had a higher p99 than those before the kill (1 and 5 ms, simulated). With stalls of up to 8 ms on the other nodes too, it stayed at 6 to 10 ms. The scores after an absence, the hedges and the stepwise return of leaderships already cover it. So we built no warm-up and no further delay.

The simulator has no CPU time. What remains is the work that the return causes in the processes that stayed.

## Handshakes in the client

Every I/O thread of a client has its own connections, and all reconnect within one ping interval. Each computed its TLS handshake itself, in code that runs too rarely to be compiled, while all of its pages waited.
The nodes had been relieved of this [before](moments-of-change.md); the client had not. `TlsStarter` now runs the key generation and the certificate check on other threads.

CPU time of the I/O thread for a new client's first call, in ms, in two alternating runs of 16 clients in one JVM:

| TLS provider | Client | Before | After |
|---|---|---|---|
| The JDK's, as in applications | The first | 812, 838 | 647, 648 |
| | The second | 38, 46 | 26, 26 |
| | The sixteenth | 20, 22 | 14, 15 |
| BoringSSL, as in the gateway and the benchmark | The first | 759, 719 | 577, 521 |
| | The sixteenth | 13, 13 | 12, 15 |

So an application's thread was blocked for 6 to 20 ms for each returning node, and a zone multiplies that. For the benchmark's provider the gain is within the noise, so this may not be what its figure showed.

## After the change

One further run on twelve nodes, with a CPU profile of every process, had a split and then two kills and returns. **No second of the kills and returns exceeded 12 ms**, and no safepoint outside the restarted node exceeded 8 ms.
The longest uninterrupted work of an event loop during the returns, other than the restarted node's, was 26 ms, in the client's `flushRequests`.
The split still had seconds of 31 and 38 ms. Its longest bursts were in the client too: 38 to 60 ms of sending and routing, and one of 42 ms on a node.

## Open

One run before and one after do not show that the handshakes caused the 67 ms, and the table above speaks against it. On shared cores, before the change, two of three runs had their spike within a second of the node's first answer, and so had the only run after it.

## Three full runs

At 0b1dbeb8, on an idle machine of 32 cores, `scripts/benchmark-disruptions` had 3, 1 and 4 of its 125 seconds above 15 ms. The p99 over the whole run was 4.9, 4.5 and 5.2 ms, with no error or wrong answer.
A faulty filter lost the lines that name the phases of those seconds. No byte was reused in these runs, so their zone returns within the retained log.

`scripts/faults overload` failed with all three nodes on two cores: p99 was 37 ms in seconds 6 to 10 after the overload, and 243 ms beside stalled clients.
With `--cpus 0-5 --clients 8` it passed: 42,900 pages/s were back at a p99 of 3.8 ms in the second second after 767,000 requests/s. One run each. The first failure is not explained.
