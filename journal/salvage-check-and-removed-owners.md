# The check of a salvage demanded the copy of a removed owner

The simulator found it (`--accept-loss`, seed 6270 at d4d38e0d): "a salvage of arc 4 continues without the copy of the stopped owner n3".

**Cause.** The check was wrong. The operator had removed n3, and it had been down for 1.4 s. The seed had shrunk the demotion timeout from 10 s
to 0.64 s. A salvage gives up a removed owner after that timeout, as [the manual](../docs/operating/damage.md) says and
`ArcSalvageTest.lossIsAcceptedWithoutARemovedOwnerThatStaysUnreachable` demands. `SavedDocumentsCheck` required every owner to run.

**Fix.** The check exempts a stopped owner only if it is leaving and has sent no message for the demotion timeout. It measures that time from
the network, not from the state of a node. The product is unchanged.

**Test.** `SavedDocumentsCheckTest`. One case fails with the earlier check. The two others show that it still rejects a salvage without an owner
that is not removed, or that has been silent for less than the timeout.

**Limit.** The check still demands the copy of a removed owner that runs but is cut off, so such a seed would fail wrongly.
