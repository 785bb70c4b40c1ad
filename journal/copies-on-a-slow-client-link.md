# Open: copies of large calls fill a client's slow link

**Found by** independent testers, without any fault.

**Symptom.** `import` of 14 MB fails at 20 Mbit/s. `read --all` and `export` fail where one page needs half of the timeout; with replication factor 1 they succeed.

**Cause.** The router takes a call in transit for a silent node. `LeaderSelection` polls the other owners with whole copies of a write, `HedgedSelection` makes all owners
send the page, and `OwnerSelection` repeats either at the same owner after a third of the timeout. The copies share the link.

**Not fixed.** Reports of partly received frames, as [between nodes](large-write-deposes-leader.md), do not suffice, as far as the code shows. The hedge delay starts at 3 ms,
before the first byte of a large page, and no request cancels a response. A write that waits in a socket buffer shows the client no progress at all. Reads need a cancellation,
and writes a poll without the documents.

**Tests.** `SlowClientLinkTest.pageThatNeedsMostOfTheTimeoutArrives` and `writesThatNeedMostOfTheTimeoutSucceed` are expected failures.
