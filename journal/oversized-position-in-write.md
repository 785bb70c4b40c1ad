# One write with an oversized position ended a node

Found in a search for twins of [the oversized coordinate](long-coordinate-hangs-gateway.md). A throwaway program built each native request that a client
may send, with one field at a time at an extreme: strings and positions of 15 MB, lists of 390,000 elements, empty values, and the largest and smallest
numbers. It sent these, over 500 variants, to a node with `--memory 512m`.

One ended the node, and needs only a `write` token: a mutation whose position has millions of segments. `WriteValidator` decoded all of them before
`Coordinate` counted them. `PositionCodec.decode` now checks the length first. Test: `PositionCodecTest.oversizedPositionIsRefusedBeforeItsSegmentsAreDecoded`.

## What held

- Writes with 390,000 operations, also while a flood of reads made them wait in the queue.
- A gateway with 512 MiB of heap, under concurrent bodies that were filled by one field name, number, version, coordinate, path, bound or cursor, or by tiny
  members; and under 10,000 connections with the largest heads.
- The role that `ClientAuthorizer` requires of each request type agrees with docs/security.md. A type that it does not list needs `admin`.

The search did not vary two fields at once, and used a single node that already belonged to a cluster.
