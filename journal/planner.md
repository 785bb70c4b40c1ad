# The planner: least movement with small peer sets

All figures come from the table model in the planner's tests (`ClusterModel`), not from running nodes.

## Problem

Growing from 240 to 260 nodes must move at most 8.0% of the bytes (a perfect balance needs 7.69%), leave the fullest node
within 3% and give no node over 32 peers. Growing from 12 to 13 must move at most 1.05 times 1/13. The goals conflict: the
arc that balances best usually adds two peers.

## Design

The search runs over copysets, of which a node has about ten, and not over its 100 arcs. A transfer hands several arcs of
one copyset to one receiver, and is scored by the bytes that it balances per added peer. The price of a peer grows with
the square of the node's peer count. Balancing starts outside -4.5%..+3% and stops inside -3%..+2%.

## What was tried

240 to 260: 8,100 uneven arcs, 1, 3 and 4 zones, 4 seeds each. 12 to 13: the worst of 400 tables, as a multiple of 1/13.
Peers: the maximum during 50 random changes at 240 nodes.

| Variant | 240 to 260 | 12 to 13 | Peers |
|---|---|---|---|
| Serve the node farthest from its share; aim at the share | 7.82-8.02% | 1.096 | 21-27 |
| The same, rounding each transfer down | 7.82-8.09% | 1.162 | 23-26 |
| **Serve donors first; aim halfway into the settled range** | 7.56-7.62% | 1.026 | 23-27 |
| The same, with settled nodes only as a last resort | 7.52-7.57% | 1.034 | 32 (mean 20, against 14) |

The first variant moved bytes twice. The empty node is the farthest from its share, so it filled up from eleven donors,
and the twelfth then had to give to the other eleven. The guess that rounding up caused the excess was wrong: rounding
down made it worse. The two changes of the third variant were measured only together.

The last variant was meant to save time. It saved little, and showed that settled nodes matter: a transfer to a settled
peer is what keeps peer sets small.

## Planning time

920 to 1,000 nodes, 31,138 arcs, about 6,400 moves, on one thread of a machine with a load average above its core count.

| Step | Time |
|---|---|
| Third variant above | 0.70-1.36 s |
| Read the peer table by owner, which stays in the CPU cache; skip offers that cannot win | 0.65-1.20 s |
| Consider at most 32 nodes that are not peers and deviate in the same direction | 0.37-0.78 s |

A profile put 58% of the time in the peer-limit check, but skipping that check gained little: the cost was the number of
offers. After the last step, 240 to 260 moves 7.55-7.60%, the fullest node holds 1.018-1.023 times the mean with at most 16
peers, and 50 random changes end at no more than 24 peers. A plan that finds nothing to do takes 0.12 s.

## Removing a node

Removing one of 24 nodes moved 1.10 times its bytes on average (worst 1.15): the evacuation overfilled some receivers, and
the balancer then took *other* arcs from them. It now first passes on replicas that a node gained in the same plan, which
copies nothing more. That gives 1.00 for 7, 9, 13 and 24 nodes and at most 1.02 for 60. With 5 and 6 nodes, where few
receivers qualify for each arc, the means are 1.02 and 1.06 and the worst case is 1.18.
