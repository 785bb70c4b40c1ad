# A callback that blocks the Java client

## Problem

Futures complete on the client's I/O thread. A callback that called `getAsync().join()` stopped that thread for good, and with it the timers of all its calls: another thread's get with a timeout of 5 s
was still blocked after 30 s, and ignored interrupts.

## Options

None but the chosen ones was built or measured.

| Option | Outcome |
|---|---|
| Complete every future on another executor | A thread hand-over for each page, which the gateway had removed for its cost, and an unbounded queue behind slow callbacks. |
| A timer for each call on another thread | A shared priority queue on the path of every page. |
| **Futures that refuse to wait on an I/O thread** | The common mistake fails at once, and delays nobody. It misses `allOf(...).join()`, locks and sleeps. |
| **A watchdog for the rest** | A call costs one entry in a concurrent set. Four times a second, a thread looks for overdue calls, and fails them only if their loop has been in one callback for five looks. |

The first watchdog took every loop that had not run a probe task within 250 ms for blocked. On a machine with a load average of 60, it failed the first calls of commands, which have no callbacks.
It also counted the timeout of a read from its submission, whereas the router counts from its start. Now a loop publishes which callback it is running, at the cost of two stores for each call.

A write that the loop has not started fails with `UNAVAILABLE`, and is never started. A started one fails with `OUTCOME_UNKNOWN`, but not before the deadline that it has sent to its node.

Blocking methods now end at an interrupt, and keep the flag. They cannot throw `InterruptedException` without breaking every caller.

Tests: `NettyClientTest`.
