# CPU per page in the gateway

## Problem

A page took 82 to 118 µs in the gateway, against a target of 40. Running HTTP and the client on the same loops had [gained nothing measurable](event-loop.md#the-gateway).
**The target is still missed.** The changes below save about a tenth, and the compiler options that [shorten the tail beside heavy users](heavy-users.md#the-first-heavy-user) cost about as much.

## Method

Three nodes of 2 GiB on three cores, the gateway on two, and the load on one or two. No TLS, 20,000 shoppers in memory, read-only, pages of 9.6 KB, the root token, and 64 connections.
Figures are the CPU time of the whole process, in µs per page.

- Saturated: `wrk -t1 -c64`, which checks only the status.
- Fixed rate: `bench --http-connections 64 --mix read-only --rate 5000`, which checks every answer. None was wrong.
- Interleaved: one gateway per variant, all running, and loaded in turn for a second at most. A C program sent the fixed rates, with Poisson arrivals. Figures are medians of 5 to 11 turns.

The machine was shared: its load average was 15 to 60 on 32 cores, and in the last series the host took up to a third of the cores' time. The same process varied by a factor of two between turns.

## The floor

A C program that only receives a request and sends 9.6 KB takes 10 to 18 µs when saturated, 24 at 10,000 requests/s, and 26 to 48 at 5,000.
Below saturation, a gateway's page needs up to three such wake-ups and sends: one for HTTP, and one for each of two owners. So 40 µs is possible only in batches.

## Profile

One saturated loop of 51dbc58, by async-profiler, without the compiler.

| Share | Cause |
|---|---|
| 29% | The kernel sends the response. On loopback that includes its delivery and the receiver's wake-up. |
| 7% | The kernel sends to the nodes. |
| 7% | The kernel receives and polls. |
| About 14% | Routing |
| 10% | Rendering JSON, with one copy of the documents |
| 8% | The codec, with another copy |
| 6% | Response headers, and Netty's output |
| 4% each | Decoding HTTP, and parsing the request's JSON |
| 0.2% | Comparing the root token |

We had suspected hand-offs between threads, the token and the copies. There is no hand-off, and all copies together take about 5%.

## Options

All interleaved.

| Option | Result | Kept |
|---|---|---|
| Flush the responses after the input of an iteration | One saturated loop: 59 to 52.5. Two loops: no change, saturated or not. | Yes |
| Encode field names once; write coordinates and versions without strings | Rendering a page alone: 2.39, 2.31 and 2.30 µs before; 1.86, 1.88 and 2.51 after. About 2% of the profile. | Yes |
| Constant response headers, without validation | 0.8% of the profile. With the previous row, two loops went from 61 to 53 saturated, from 122 to 116 at 10,000/s and from 170 to 148 at 5,000/s. One saturated loop: 58 to 59. | Yes |
| Poll every 200 µs, as a node does every millisecond | Saturated: no change. At 10,000/s, 87 to 78 with one loop and 118 to 110 with two. At 5,000/s, 133 to 125 and 154 to 167. It adds 0.2 to 0.4 ms to the median, and the nodes already use most of the 1 ms that batching may add. | No |
| One loop instead of two | 118 to 87 at 10,000/s, and 154 to 133 at 5,000/s. One loop serves about 20,000 pages/s at most. | As `--threads` |
| The serial collector with a young generation of 8 MiB (one run, not interleaved) | 59 against 53 | No |
| G1 with huge pages | 52 against 55 | No |
| Netty's pooled allocator, compact object headers and huge pages | 56 against 55 | No |
| Less inlining, for the tail | Saturated, in three series: 55 to 58, 60 to 75, and 74 to 80. At 5,000/s: 137 to 143. | Yes |

## Result

One loop, which is the default on two cores.

| | 51dbc58 | Now |
|---|---|---|
| Saturated, three alternating runs of 8 s | 57, 102, 47 | 82, 93, 66 |
| Their pages/s | 18,700, 7,800, 22,900 | 11,100, 9,400, 13,900 |
| Saturated, two interleaved series | 77, 78 | 75, 80 |
| 5,000 pages/s, three alternating runs of 8 s | 133, 123, 131 | 131, 142, 133 |

The new version was worse in two of three alternating pairs at each rate, and equal when interleaved. These runs show no net gain. A comparison on an idle machine is still needed.

## Not built

- Moving idle connections to as few loops as the load needs. It would gain what one loop does above, but concentrates the large responses on the loop of all pages.
- An HTTP encoder and a page renderer without libraries. By the profile they would save about 7% together.
- Letting one owner confirm the read. That saves the gateway a send and a wake-up, and gives both to a node.
