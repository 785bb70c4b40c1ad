# A kill during a save left an invalid line

**Found by** an independent tester, who killed an owner during `scrub --accept-loss`.

**Cause.** The repeated request appended its records directly after the partial line, which also spoiled the first of them.

**Fix.** Each append first truncates the file after its last line break. The append of the removed bytes had never returned, so nothing relied on them.

**Test.** `SavedDirectoryTest.partialLineOfACrashIsRemovedBeforeTheNextAppend`.
