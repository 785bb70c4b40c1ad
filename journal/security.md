# Tokens and TLS

## Where tokens live

Every request needs a decision without a network call, also while the controller is down. These options were weighed, not measured.

| Option | Verdict |
|---|---|
| A token file on each node | Revocation needs a change on every machine. |
| Signed tokens | Revocation still needs a replicated list, and gateways would need the key. |
| Digests in the topology | Chosen. It already reaches every node and gateway, and survives restarts. |

- A node that is behind would call a new token invalid, which a client treats as final. So a token carries the epoch of its creation, and such a node
  answers `UNAVAILABLE`.
- Controller requests are retried, so a delayed creation could restore a revoked token. The last 200 revoked digests therefore stay listed.
- A gateway with one client per token would leave all checks to the nodes, but needs tokens times nodes connections. It checks coordinates itself.
- A node sees intervals of positions, not coordinates. No encoded segment is a prefix of another, so comparing bytes matches whole segments.

## One port

A node tells TLS, HTTP and the native protocol apart by the first byte. Metrics need no second port or certificate, and a client without TLS gets a
refusal that names the cause instead of a reset.

## Cost of TLS

Three nodes with `--memory 2g` and the load generator on one machine, 10,000 pages/s with writes for 15 s after a 15 s warm-up, BoringSSL, alternating runs.

| Load average | Server cores, plain | With TLS | Generator cores, plain | With TLS |
|---|---|---|---|---|
| 25 to 28 | 2.25 | 2.75 | 1.12 | 1.44 |
| 290 to 325 | 1.68 | 1.88 | 0.76 | 0.92 |
| 105 to 130 | 1.47 | 1.89, and 15% of the pages failed | 0.73 | 0.87 |

TLS added 12% to 29% of server CPU time. The machine was too busy to show a difference in latency: in the quietest pair the p99 was 13.8 ms
without TLS and 6.8 ms with it.

## Expiry of tokens, and the audit log

- A node returns the permissions of an expired token to a gateway, which compares the time itself, since it caches permissions until the cluster state changes.
  A gateway of 0.3.1 would drop the expiry time and cache the rest, so a node refuses to resolve such a token for it.
- The audit log is local to each process, not replicated: it must record refusals while the cluster is unavailable, and a flood must cause no consensus traffic.
- A gateway does not pass its caller to the nodes. They could not verify the claim, so any client could name another or suppress its record. The price is a second record on the leader.
- An export has no request of its own. It is recognized by the form of its reads, which works for clients of 0.3.1 too. The same documents can be read by scans without a record.
