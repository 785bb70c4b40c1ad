# Unread small responses made a gateway refuse everyone

Found by two independent testers. 2,400 connections without a token pipelined `GET /openapi.json` and never read. Every request of other clients then got 429.

## Cause

An unsent response of up to 64 KiB was charged to the budget of request bodies, which refuses at its limit. Only the holders of larger responses were ever dropped.

## Fix

A small response that its socket does not take at once is charged to the `EvictingBudget` of [request heads](http-heads-exhaust-heap.md). At the
limit, the connection that has completed no response for the longest time is closed, and no request is refused.

## Twins

Netty's TLS handler keeps the unsent output of a closed connection for 3 s, while it tries to send `close_notify`. Dropped connections, those with
large responses too, are now closed below that handler. The native protocol already bounded and timed out unread output of any size.

## Test and cost

`HttpMemoryTest.unreadSmallResponsesBeyondTheBudgetAreDropped`. If slow clients that do read fill a sixteenth of the heap, which takes at least 1,000
full sockets at 1 GiB, the slowest of them lose their connections too.
