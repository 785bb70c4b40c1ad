# `--timeout` did not cover the calls to the controller

**Found by** an independent tester: without a controller, `cluster wait --timeout 3` took 20 s.

**Cause.** Each call to the controller had a fixed timeout of 20 s, and `--timeout` began after the first calls. `drain`, `resume`, `split`, `node remove`, `node replace` and `node set-weight` had the same bug.

**Fix.** All calls and waits of a command share one `Deadline`. A call gets at least 2 s, so that the last poll still names what is pending.

**Test.** `CommandTimeoutTest`.

**Cost.** A short timeout no longer outlasts a failover of the controller. Connecting, and a status query in progress, keep their own timeouts.
