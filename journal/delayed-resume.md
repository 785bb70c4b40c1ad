# An abandoned resume ended a later drain

**Found by** an independent tester. A `resume` timed out, the operator repeated `drain --all`, and the delayed request then ended that drain.

**Cause.** Both requests are fenced by the epoch of the cluster state, but one without an effect did not raise it.

**Fix.** A current drain or resume always raises it. **Cost:** a repeated command takes one epoch.

**Tests.** The two `anAbandoned…` tests of the controller's `DrainTest`.
