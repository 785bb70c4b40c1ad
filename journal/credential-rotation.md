# Rotating the root token and the authority

## Problem

Both could change only with every node stopped, so the response to a leaked token was an outage. Replacing `root.token` could also do nothing at all,
because an exported `ARCSTORE_TOKEN` overrode it, and the deployment guide exports that variable.

## Options

| Option | Assessment |
|---|---|
| The controller distributes the new credentials | Convenient, but the secrets would be in the replicated log, and a compromised node would receive them over its old connection. Not built. |
| Two accepted values, and three rolling restarts | The least code, but 720 restarts on 240 nodes, and Java clients would restart too. Not built. |
| **Two accepted values in files that processes reread** | Chosen. No stored format changes, and it works with any secret manager or authority. |

The danger of files is a step that overtakes a node which lacks the one before. So each node reports a fingerprint of what it has loaded, and `rotate` refuses
to continue until all match.

For the environment, refusing to start when it differs from `root.token` would have stopped nodes in the middle of a rotation. The file wins, with a warning.

## Details

- Files arrive one by one, so a new key can meet an old certificate. A process runs a handshake with itself in memory before it takes new files.
- Reading all certificates of a file with `generateCertificates` broke a `tls.crt` that also holds the key, which used to work. A trial with an RSA authority,
  an intermediate certificate and such a file found it.
- Retiring must reach open connections, or a compromised peer stays connected. Clients are checked at their next request. Peer connections are all
  closed, since nearly all of them were opened with the old credentials.

## Measurement

One run of the marketplace benchmark at 2,000 pages/s on five local nodes with TLS, on a shared machine with 32 cores and a load average near 60, so
the latencies are noisy. All five nodes loaded each step within one second. None of 140,341 pages and 27,033 writes failed or was wrong.

| Window of 5 s | Shopper page p99 | Write p99 |
|---|---|---|
| Without a step | 7 to 21 ms | 9 to 31 ms |
| `add` | 9 ms | 11 ms |
| `switch` | 10 ms | 81 ms |
| `retire` | 74 ms | 158 ms |

The cost of `retire` is the reconnection of all peers at once. Opening the new connection before closing the old one would avoid it, and was not built.

## One HTTP server

A node answered `/health`, `/ready` and `/metrics` with a handler of its own, with a second routing, error mapping and authentication. Both now implement
`HttpApplication`. A node still closes after one response, and discards further input at once, because its port takes unauthenticated requests on the loop that serves pages.
