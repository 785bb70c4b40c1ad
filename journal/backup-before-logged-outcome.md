# A backup could hold a write whose outcome was not logged

**Found by** an independent tester, as a lead from the code. It repeated in the simulator. The interval is one commit, and we did not hit it on real nodes.

**Symptom.** A capture succeeded between a conditional write and its [second entry](logged-outcomes.md). A crash of all owners and an accepted loss could then undo a write that the backup held.

**Cause.** The snapshot was taken in the responder, which therefore had to run at once, and was exempt from the wait of all other reads.

**Fix.** The snapshot is taken when the version is read, and only the response waits.

**Wrong guess.** The backup could not hold half a batch. Participants stay locked until the coordinator's outcome is logged, and a capture waits for their locks.

**Cost.** A capture can wait for one commit.

**Test.** `LoggedOutcomeTest.backupCapturesAConditionalWriteOnlyWhenItsOutcomeIsLogged`.
