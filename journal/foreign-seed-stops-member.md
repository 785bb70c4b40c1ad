# One foreign seed ended every member at its start

**Found by** an independent tester.

**Symptom.** The address of a removed node went to another cluster. The members still had it as their first seed, and exited at their next start.

**Cause.** `ClusterJoiner` took the first foreign cluster id or refused token as proof of a wrong data directory.

**Fix.** A member exits only if all its seeds refuse it and were never members, or if [most other members do](last-node-of-a-replaced-cluster.md). Otherwise it warns. That also covers a
seed that a rotation has skipped.

**Twin.** An empty node joined the cluster of whichever seed it asked first. It now [compares its seeds](client-uses-other-cluster.md) as a client does.

**Test.** `ReusedAddressTest.membersRestartAlthoughASeedBelongsToAnotherCluster`. `LocalClusterIT` still shows the refusal of a foreign directory.
