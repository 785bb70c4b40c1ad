# A removed node hid its saved files

**Found by** an independent tester. Two leaving nodes held the only intact copy of a damaged range. `scrub --accept-loss` made them save it, emptied the range, and thereby completed their removal.
The command exited with 0 and named neither the files nor the nodes, whose logs advised deleting their data directories.

**Cause.** `SavedFileReport` asked only the members after the scrub. `NodeServer` gave its advice whatever the directory held.

**Fix.** The report also names every member from before the override that has left since, in `nodes_with_unlisted_files`. A removed node that has `saved/` or a quarantine names them in a warning, and advises no deletion.

**Twins.** `cluster recover` uses the same report. A node that left between the status and its request was taken for an earlier release, because the client itself answers `INVALID_REQUEST` for it.

**Tests.** `ClusterScrubTest.reportOfSavedFilesNamesANodeWhoseRemovalHasCompleted`, `RemovedNodeIT`.

**Cost.** A node that has left is named even if it saved nothing. A repeated command no longer knows it, so only its log names the files then.

**A missed twin.** A node that was removed while it was down never logs that warning. Its start was refused with the advice to use an empty data directory. Both messages now come from `RemovalAdvice`.
