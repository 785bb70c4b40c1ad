# One write with an oversized position ended a node

Found in a search for twins of [the oversized coordinate](long-coordinate-hangs-gateway.md). A throwaway program built each native request that a client
may send, with one field at a time at an extreme: strings and positions of 15 MB, lists of 390,000 elements, empty values, and the largest and smallest
numbers. It sent these, over 500 variants, to a node with `--memory 512m`.

One ended the node, and needs only a `write` token: a mutation whose position has millions of segments. `WriteValidator` decoded all of them before
`Coordinate` counted them. `PositionCodec.decode` now checks the length first. Test: `PositionCodecTest.oversizedPositionIsRefusedBeforeItsSegmentsAreDecoded`.

## What held

- A gateway with 512 MiB of heap, under concurrent bodies that were filled by one field name, number, version, coordinate, path, bound or cursor, or by tiny
  members; and under 10,000 connections with the largest heads.
- The role that `ClientAuthorizer` requires of each request type agrees with docs/security.md. A type that it does not list needs `admin`.

The search did not vary two fields at once, and used a single node that already belonged to a cluster.

## Too many operations waited in the queue

Behind reads that had no majority, four writes of 390,000 operations waited at once. The budget had admitted them by their frames of 5 MB, and we compute about 150 MB for their decoded form, in a heap of 216 MiB.
The node, which held no documents, survived. `ClientSession` now refuses a read or write with over 1,000 elements before it queues it.

Test: `NodeNetworkTest.requestWithTooManyOperationsIsRefusedBeforeItIsQueued`.
