# Reads of a written split root fail between distant nodes

**Found by** an independent tester, with four nodes and a proxy that delayed their messages by 150 ms each way. Beside batches across the partitions, 8 of 95 reads of the root got `UNAVAILABLE`, while every write succeeded.
Before the finalization of an upgrade from 0.2.0 it was 12 of 12, and 0.2.0 behaves alike. No read failed at 40 ms, and none gave a wrong answer.

**Probable cause, not confirmed.** A partition pauses its commits for a reader for at most 500 ms, which the round trips of one attempt exceed.

**Not fixed, and not attempted.** A longer pause would hold the root's writes for as long.

**Test.** `DistantNodesReadTest.readsSucceedBetweenDistantNodes` is an expected failure, with 75 ms each way in the simulator.
It had one seed, which began to pass in 0.4.0 although nothing had fixed the cause: six of the seeds 1 to 8 still fail one of their 40 reads. It now runs all eight.
