# A second loss of the store ended the process

**Found by** an independent review of the documented limits. `NodeRunner` quarantined once per process, however long ago that was.

**Fix.** It quarantines each time. Only stores that are corrupt in the start that creates them end the process, since that would repeat without end.

**Test.** `NodeRunnerTest.nodeRestartsEmptyAfterASecondLossOfItsStore`.
