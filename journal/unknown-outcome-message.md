# An unknown outcome blamed a scrub that had not run

**Found by** an independent tester.

**Symptom.** A batch that `RecoverArc` had ended got `OUTCOME_UNKNOWN` with a message that named only `scrub --accept-loss`.

**Cause.** `DeduplicationTable` stores only the error code, and derives the message from it. The code has two causes.

**Fix.** The message names both. It has no cost.

**Test.** `RecordedFailureTest`.
