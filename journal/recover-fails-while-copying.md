# `cluster recover` failed while an emptied owner copied its arcs

**Found by** an independent tester. The command exited with 1 after 30 s and suggested `--accept-log-loss`, although no log was damaged and all arcs returned by themselves.

**Cause.** It waited a fixed time for leaders that have committed, and a commit needs the emptied owner's copy.

**Fix.** `LeaderWait` fails only after 30 s in which no arc got a leader and no owner of the others received data. It names the awaited nodes,
and suggests `--accept-log-loss` only if `status` shows such a loss.

**Test.** `LeaderWaitTest`.
