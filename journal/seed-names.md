# Seeds that are not the address of one node

## A load balancer blocked the recovery

A silent seed that was never a member is evidence that the disks are older than the configuration. A load balancer that forwards only to ready nodes is silent exactly while they wait, so nothing served after a reboot of all nodes.

| Option | Outcome |
|---|---|
| Ignore silent seeds if every member answers | Old disks of all former members also answer, which is the case that the evidence is for. |
| Store the seeds of the first start | They can name future members, which a copy from the time of one node must wait for. |
| **Store each seed that has answered for this history, and is no member's address** | A disk that knew the seed is not older than it. |

A node calls its unknown seeds every 2 s until one of its cluster answers there. After a reboot it still waits for one attempt, in case the name has moved to a later history.
A node that has never seen the load balancer answer, as directly after an upgrade with a full stop, still waits.

## A name with several addresses

Only the first was used. A client now tries the next after a failed connection, or after 1 s. It also moves on after a failed handshake, and from a node without a cluster, which may be the joining node itself.
It stays with an address that works: strict rotation would cost a member with a dead IPv6 address 1 s on every other connection. The joiner opened a new client for each attempt, and now keeps it.

Treating each address as a seed of its own was rejected, because calls to one address, such as those of the joiner, would not benefit.

**Tests.** `SeedNameTest`.
