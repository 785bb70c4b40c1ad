# What a limited token can learn

## Problem

On build 95c767b, a token limited to `tenants/a` ran `locate tenants/b` and got `tenants/b/customers/secret-b-25@example.com`. Clients route by the arc
table, and the boundaries of a split root are coordinates of its documents. Reading every response that such a token can get found more:

- The routes in a refusal, and the boundaries of a pending split, have the same coordinates.
- The root depths name the first segments of other applications.
- A read without scans passed authorization with any root, and a scan with any hash before the token's own segments. Whether a node then refuses the
  route tells on which side of a boundary a position lies, so a binary search would recover a boundary that the responses hide.
- Tokens without prefixes got the names, prefixes and digests of all tokens, because a gateway checked bearer tokens against them.

Cursors are clipped to their query, a failed write in a transaction group is reported only to its own sender, and status, hot roots and metrics were
already refused.

## Boundaries

| Option | Why not |
|---|---|
| Refuse `locate` | The client library has the table anyway. |
| Nodes proxy for limited tokens | A third node in every page. |
| Send only the arcs under the prefixes | The first and the last of them still end at a neighbour's coordinate. |
| Clip each arc to the prefixes | With two prefixes, or one above the root, the result is not an interval. |
| **Round each foreign boundary down to a position that the client already knows** | Chosen. |

The rounding is monotone and needs no state, so deltas and refusals from any node fit together, and the router is unchanged. Two details matter:

- The ancestors of a prefix must route correctly too, since a call across pieces goes to the arc of the root.
- An arc can round to nothing. Its row is still sent, because it may replace a visible one, but with one fixed empty extent above the controller's
  arc, where it cannot collide with the start of a real arc. The index drops the former entry of such an arc. A client of 95c767b does not, which
  matters only if stripes replace an arc that began inside a collection, and its prefix is one child of that collection: it must reconnect.

`PrefixScopeTest` compares the routes over 28,000 random splits. A prefix above the root needs the hash of every boundary, so those hashes stay visible.

## Digests

Hashing the digests again would still list every token. A role for gateways would break each deployed gateway token. Instead the gateway asks a node for
the permissions of a token that it was shown. It caches them until the cluster state changes, which it sees in the topology that it already refreshed, so a
revocation takes as long as before and a known token costs no round trip.

## Files

A local cluster of three nodes had 62 files and directories with permissions for group or others. Java cannot set the mode of RocksDB's files, so the
launcher sets the umask, and the count is 0. A node also restricts an existing data directory, but only after it has recognized it as its own: a mistyped
`--data-directory` must not change a foreign tree.
