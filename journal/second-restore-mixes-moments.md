# A second restore kept documents of an interrupted one

**Found by** an independent tester, who interrupted a restore and started another with an earlier `--as-of`. It exited with 0, and 200 of 400 documents were from after its moment.

**Cause.** The check for an empty target preceded the verification. The tasks of the interrupted run went on writing until the new run replaced it.

**Fix.** The command checks again after it has begun its run, and ends the run if that fails, so that a repetition does not resume it.

**Rejected.** Ending the other runs before the first check: a command that is refused anyway would end a healthy restore.

**Remains,** by reading. A write that was admitted before the new epoch can be applied after the second check. A command that is killed during that check resumes without it.

**Test.** `ArchiveRestoreIT.targetThatIsWrittenAfterItsFirstCheckIsRefused`.
