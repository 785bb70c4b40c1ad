# The HTTP API on every node

Through a gateway, a cached page cost about three times a native one: a second process, a second pair of sockets, and a second copy. The target was 1.5 times, and the goal 1.2.

## What serves a request

| Option | Result |
|---|---|
| A handler on `PublishedReader`, with a probe of its own | Not built. It would repeat the confirmation, hedging, split roots and retries, and each new route would need it again. |
| The gateway in the node's process, on sockets to itself | Not built. It keeps the gateway's second pair of sockets. |
| **The gateway's handlers on an embedded client, whose router offers small reads to its own node directly** | Chosen. Only the cached path is new. Writes, large reads and declined reads use a connection to the node itself, so its budgets and its fair queue apply unchanged. All HTTP callers of one loop share one place in that queue, as those of a gateway do. |

The node's port already told HTTP from TLS and from the native protocol by the first byte, so there is no new port or option. A connection stays open only after a valid token.
It moves to an I/O thread between two requests. A request to move that was posted like a native one never found a busy connection idle, by the order of the loop, so the move is a task at the end of the response.

The client, its threads and the JSON library start at the first request, off the event loop. The routes need the finalization, because a client would otherwise meet owners of 0.3.1, which answer 404.

## The token of the history

A gateway has one table of [seen positions](client-positions.md). A node cannot merge its callers' positions into one:

- An unsigned position would let any token stop the node's calls.
- A branch on old disks soon has higher indexes, so the latest position does not stand for a lost one.

Checking each unknown position with an extra read would double the latency of calls on several roots. So each request has a `CallScope`, which the dispatcher passes from a call to the calls that it starts.
All operations, later ones too, then check and record the caller's positions with the code of the Java client.

| Option for the client | Why not |
|---|---|
| One opaque token | Concurrent responses cannot be merged, and 4,800 arcs do not fit a header. |
| One for each root | It needs a bound, and then forgets. |
| One for each arc of the route table | The table would no longer be a mere hint: after a split the parent's position would be dropped. |
| **Named entries with a range of hashes; the greatest value of a name wins** | Chosen. The client compares strings and knows no rule of safety. |

Names have the id of the last recovery, so entries of a fork never hide those of the valid history, and an override needs no message to clear them. Ranges have 16 bits, because a boundary can be another tenant's coordinate.

A request has room for about 30 arcs, so a wide call is checked only in some. The child of a split is checked against its parent's position only if the parent had a whole 65,536th of the hashes.

## CPU per page

Three nodes with TLS, 20,000 shoppers in memory, no writes, 100 clients with up to four connections to each node. Every answer is checked.

The first profile, at 6,000 pages/s on three shared cores, had 1,475 samples of one node against 868 for native pages. It was flat:

| Samples | Cause | Change | Afterwards |
|---|---|---|---|
| 78 | Sending probes, about one per message | A node keeps probing the same voter unless it is clearly slower. | 49 |
| 53 | Parsing the request | The subrings after the coordinate are cached by their bytes. | Under 25 with all of the handler |
| 44 and 206 | Encoding the head, and sending: the TLS handler copied head and body into a third buffer | The head is written into the body's buffer. | Under 25, and 137 |
| 64 | Rendering | None: a renderer without the library would save about 2%. | 58 |
| 58 | Decoding the cached documents | None | 46 |

The total was then 981 against 676. The machine was less busy in that run, so about a fifth of each drop is not the change, and none was measured by itself.

`scripts/benchmark-http`, on an idle machine with the nodes on 12 cores; three alternating runs of 8 s:

| Pages/s | Native, µs | HTTP, µs | Ratio of the medians | p99 native, ms | p99 HTTP, ms |
|---|---|---|---|---|---|
| 9,000 | 110, 105, 101 | 137, 134, 123 | 1.27 | 4.3, 6.1, 5.1 | 9.5, 9.2, 8.6 |
| 36,000 | 74, 70, 73 | 100, 105, 101 | 1.39 | 7.8, 7.5, 6.4 | 32, 22, 166 |

The goal of 1.2 is missed. A page over HTTP waits for three paced polls instead of one: the request, the probe and its answer. The tail at 36,000 pages/s was not investigated;
it includes the wait for one of four connections, in a generator that had run for 7 s.

With one core and `--memory 512m` for each of three nodes, 1,500 pages/s over HTTP beside 290 native writes/s had no error, a p99 of 26 ms on a busy machine, and peaks of 398 MiB.

## The clients

A table by root would cost a 421 for nearly every shopper's first page, so the clients compute the root's hash, with hash-wasm and xxhash. They fetch routes only after a response with a history, so a client of gateways makes no further request.

TypeScript hedges a late page. A blocking Python call cannot wait for two sockets through urllib3, so both Python clients give up a silent node instead. With one of three nodes paused for 5 s, the slowest get took 28 ms in TypeScript and 63 ms in Python.

Ratios to a bare request plus parsing, against one node on a machine with a load average of 75. Each is the range of 15 rounds, in which both take short turns.

| Client | Wall-clock time | CPU time |
|---|---|---|
| TypeScript | 1.00 to 1.43 | 1.11 to 1.50 |
| Python, blocking | 0.98 to 1.49 | 1.10 to 1.56 |
| Python, asyncio | 0.93 to 1.31 | 1.09 to 1.44 |

TypeScript first had up to 1.82 and 2.23, in rounds without turns. Its profile showed the copy of each subring, and `flatMap` and `Set` in the history.

## Faults

`scripts/faults --node-http --seed 42 --seconds 300 --rate 1200` had kills, a pause, an old disk, a damaged file, a replaced node and a drain. Its 244,977 operations were linearizable; about 110,000 requests went over HTTP, and 24,615 got a 421.
A run of 150 s with seed 43 had partitions, a power cut and kills of a majority, and 150,819 linearizable operations. One with seed 41 was stopped after 12 rounds to free the machine, and had reported no violation.

`WorstCaseRequestsIT` passes with `-Darcstore.nodeHttp=true`, with peaks of 432 MiB. With four times its readers no node exceeded its memory, but one read of 16 MiB got only `OVERLOADED` for two minutes.
