# A prefix token could probe a foreign root

The security guide listed this as a limit, and a review of the promises as a bug. A prefix above the root, such as `users`, permitted its segments under any hash.
A probe is answered by hash, so one with the hash of `sellers/8` returned the log index of the last write to that root.

`PrefixScope.permitsAccess` now requires the hash to be that of the segments. Reads and writes pass the same check; a read was the twin, since it waits for the entries and
locks of its hash. The cost is one hash for each scan or operation of a token with prefixes.

Test: `LeaksIT.prefixAboveTheRootDoesNotPermitItsSegmentsUnderTheHashOfAnotherRoot`.

XXH3 is not cryptographic, so a holder who constructed an own root with the same hash still saw that activity. The probes of a token with a prefix above the root are therefore
answered with the last index of the arc, whatever the root. That costs such a token a second round trip if its read overlaps any write to the arc. Waiting for a lock remains a
side channel, like every latency. Test: `LeaksIT.probeWithAPrefixAboveTheRootDoesNotDependOnTheHash`.
