# A command spent its timeout on its own start

Repeated runs of `MaximumLoadIT` on two busy cores showed it on 0.3.1: `cluster scrub` missed its 5 s for the topology, although the nodes were healthy.
The first call of a process loads Netty's buffers and derives the codecs of the handshake and of the topology, and its timeout was already running. Commands of 0.4.0 had 10 s instead, and the same cause.

`ConnectionPreloader` now does that work before the data and admin commands create their client. Five alternating runs of `cluster scrub` on four busy cores:

| | Before | After |
|---|---|---|
| From the start of the first call until the command has the topology | 366 to 562 ms | 113 to 129 ms |
| Classes loaded in that time | 1,232 | 487 to 491 |
| Classes loaded by the whole command | 3,919 to 3,927 | 3,969 to 3,972 |

The socket and the code of the call itself still load within the timeout. Starting the timeout at the connection was not tried, because it must also bound a connection that never completes.

`CommandStartIT` checks the order in which the classes load.
