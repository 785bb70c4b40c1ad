# Copies of large calls filled a client's slow link

**Found by** independent testers, without any fault.

**Symptom.** `import` of 14 MB fails at 20 Mbit/s. `read --all` and `export` fail where one page needs half of the timeout; with replication factor 1 they succeed.

**Cause.** The router took a call in transit for a silent node. `LeaderSelection` polled the other owners with whole copies of a write, `HedgedSelection` made all owners
send the page, and `OwnerSelection` repeated either at the same owner after a third of the timeout. The copies shared the link.

**Fix.**

- A write of 1 KiB or more polls with a probe that asks for the leader. Only an owner that names none gets a copy, as does one of an earlier release.
- It starts at another owner only if the leader calls itself slow. A first version without this still sent most writes twice, because pings that waited behind writes gave the leader a bad score.
- Such a write, or a call on a connection for large requests, is repeated at the same node only after that node has answered a later request.
- `LargeHedgePolicy` allows no hedge of a large read while its response is arriving. Before that, it needs 100 ms in which only another owner answers pings, or 1 s.
- `import` and `restore` adapt their bytes in flight to a latency of 1 s (`InFlightWindow`). The former 8 MiB alone exceeded the timeout below 7 Mbit/s.

**Cost.** A failover costs a larger write up to 40 ms and one round trip more. Until the scores avoid it, a paused owner delays a large read by 100 ms instead of 3 ms, and a stuck disk by 1 s.
A single call must still fit its timeout, and the first write to an arc in 20 s is still sent twice.

**Tests.** `SlowClientLinkTest`, whose link now reports partly received responses as `NodeConnection` does, and `InFlightWindowTest`.
