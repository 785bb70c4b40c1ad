# An arc that had lost the entries of its move was not reported

The simulator found it (`--accept-loss`, seed 8883 at d4d38e0d): "no progress: arc 1 has no leader".

**How it showed.** With one replica per arc, an arc moved from n4 to n3, and n4 deleted its replica. Then n3 lost log records. Its stored
state was the snapshot of the move, whose membership names only n4. The arc stayed unavailable, and `status` named no log loss.

**Cause.** n4 never votes for an arc that it no longer owns, so every election ended as `INSUFFICIENT`. `Election` set its two blocked flags only for
a sufficient outcome. An override would have helped, since it makes the owners in the topology the electorate, but nothing asked the operator for one.
Old copies of the disks of all new owners had the same effect.

**Fix.** If the log lacks a completed move and all current owners have voted, `Election.reportLostMove` evaluates the flags for those owners.
Who can win an election is unchanged.

**Test.** `LostMoveTest`, with lost log records and with old disks. Both cases fail without the fix.

**On real processes.** A fourth node joined a cluster with one replica per arc and was killed after the moves. The first half of its log was zeroed.
`arcs_with_log_loss` was empty without the fix, and listed 45 arcs with it. In both runs `cluster recover --accept-log-loss` succeeded, and all 300
documents from before the moves were readable.

**Cost.** None.

**Limit.** The flags need evidence of a loss. Old disks that are restored after a reboot have none, so by the code such an arc waits for
`cluster recover` without being named. No test covers that.
