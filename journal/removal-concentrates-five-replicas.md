# A removal put three of five replicas into one zone

**Found by** an independent tester.

**Symptom.** With a factor of 5 and zones of three, two and one nodes, a removal from the second zone was accepted. The first then held a majority of every arc, and its loss stopped all reads.

**Cause.** The check compared only the number of zones, which suffices for a factor of 3.

**Fix.** A removal is also refused if it raises the number of replicas that the fullest zone must hold.

**Test.** `MembershipTest.removalThatPutsAMajorityOfFiveReplicasIntoOneZoneIsRefused`.
