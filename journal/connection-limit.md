# Who gets a connection at the limit

**Problem.** A node closed every new socket once it had 8 connections per MiB of heap, before it knew who connected. 1,900 clients on nodes of 512 MiB locked out health checks, commands and joining nodes, on all nodes at once.
The limit also ignored `RLIMIT_NOFILE`: with 1,024 descriptors, idle sockets left none for RocksDB, and the node exited.

| Option | Why not |
|---|---|
| Reserve connections by the kind of hello | A command sends the same hello as an application, often with the same token. |
| A second port for peers and monitoring | It changes every deployment, and commands would still be locked out. |
| Refuse and close a surplus client at its hello | It locks out commands too, and idle clients would keep their connections. |
| **Accept every socket, and evict** | Chosen. The gateway's `EvictingBudget` already had the rule. |

A connection is pinned by a read, a probe or a write, and unpinned after 5 s without one. An eighth of the limit is never pinned, and a new socket evicts the unpinned connection that has been idle longest.
A connection whose read is refused goes to the front of that order. Otherwise surplus clients that reconnect would push out a command that waits for its answer.
Peers leave the budget after their hello. The limit is at most half of the descriptors; the store's own open tables are not bounded by this.

The first version closed an evicted connection before the end of the iteration, and so could drop the `OVERLOADED` that it had just been given. That is the likely cause of two failures of its test with an early end of stream, on a busy machine. An eviction now flushes first.
