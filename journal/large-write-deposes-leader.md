# A large write on a slow link deposed each leader

**Found by** an independent tester, without any fault.

**Symptom.** With 200 Mbit/s on each connection between three nodes, a batch of 15 MB got 504 after 10 s and about 400 changes of leader.

**Cause.** `PeerMonitor` saw only complete frames, and heartbeats wait behind a log entry. The entry took 0.6 s, so after 400 ms the followers replaced all leaders
of its sender, and the entry arrived with an old term. The retry did the same to the next leader.

**Fix.** `Connection` reports each part of a frame of more than 64 KiB. That restarts the 400 ms of a peer that is heard, and the time in transit does not count towards
the 5 s without a heartbeat. It makes no lost peer reachable. No format changes.

**Cost.** A peer that sends one frame very slowly [is lost after about 2 s](slow-link-keeps-leader.md) instead of 400 ms.

**Twins.** [Snapshot chunks](repeated-snapshot-chunks.md) are fixed by the same reports. [The client](copies-on-a-slow-client-link.md) is not.
`LeaderCheck` and `SlowNodeDetector` measure delays, and may still move leaderships away from a node whose frames wait behind a large one.

**Tests.** `SlowLinkTest.leaderKeepsItsTermWhileItsEntryArrivesWithinTheLimit` and `PeerTransportTest.largeFrameReportsProgressBeforeItIsComplete`.
On real processes, three such batches took 1.9 to 2.9 s each, with three changes of leader in all.
