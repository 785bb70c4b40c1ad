# The CI starved its own tests

## Problem

Tests on real processes missed their timeouts in the CI, and passed alone. With `kernel.sched_autogroup_enabled`, Linux shares the CPU equally among Unix sessions. Each node has its own,
while Maven, all test JVMs, their clients and their commands shared one. On 0.3.1, `arcstore status` took 6.3 to 9.2 s beside busy tests, and 2.5 to 3.1 s under `setsid`.

One run of 0.4.0 took 1,286 s on 32 cores. Other builds ran on the machine meanwhile. Samples were taken every 10 s from its fifth minute on.

| Running | Minutes | Busy cores | Load average | Time in which a task waited for a core |
|---|---|---|---|---|
| `unit` and `clients` | Until 7 | 22 to 26 | 40 to 60 | 12 to 24% |
| The end of `unit` | 7 to 9 | 5 to 15 | Falling | 0 to 26% |
| `cli` in 8 JVMs, `verification` in 2, and `manual` | 10 to 15 | 26 to 30 | 74 to 91 | 37 to 68% |
| Mostly `cli` | 17 to 19 | 22 to 25 | 34 to 41 | 14 to 20% |

`MaximumLoadIT` and `FaultHarnessIT` ran in the saturated phase.

## Options

| Option | Result |
|---|---|
| A session for each job, each test JVM and each command of the fault harness | Chosen. |
| A stage of its own for `cli`, with 6 JVMs | Chosen. At most 3 test classes or pages run in the stage of the fault harness, instead of 11. The run is longer by about the 7 minutes of `verification`. |
| Disjoint cores for each job, with `taskset` | Not tried. It would leave the cores of a finished job idle, and change the thread counts that the nodes derive from their cores. |
| `verification` beside the end of `unit` | Not tried. That phase is short, and its start depends on the order of the classes. |
