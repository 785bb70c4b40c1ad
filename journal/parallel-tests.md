# Running the tests in parallel

## Problem

`.ci/run` took 15 to 16 minutes on 32 cores, one test class at a time, and the integration test classes were about to triple.

## Options

All runs had 16 of 32 shared cores. They are single runs, on different versions of the tests.

| Option | Integration test classes | Load average | Result |
|---|---|---|---|
| One Maven run, with one test JVM per four cores | 12 | 5 to 45 | 8 min 9 s without the examples. The cluster tests began only after 190 s of lints and unit tests, and `verification` took 175 s after them. |
| Three concurrent jobs, each with its own build | 17 | About 55 | The integration tests ended after 4 min 31 s. The unit job stopped at a lint error. |
| The same | 34 | 100 to 215 | 18 min 58 s, with unchanged classes 3 to 4 times slower than in the first run. One command exceeded its read timeout. The unit job stopped at another lint error. |
| JUnit's threads within one JVM | | | Not tried. Each class keeps the isolation that it had. |
| One build, then `surefire:test` per module | | | Not tried. It needs every module installed in the local repository, which concurrent checkouts share. |

The three jobs were chosen. Their extra builds cost CPU time, so a machine with fewer than 8 cores runs Maven once. No complete run on an idle
machine has been timed. The unit job should be the longest there, since it lints and tests the modules in the order of their dependencies.

Test JVMs have a heap limit of 4 GiB, because the default lets each take a quarter of the machine.

## The unit tests of `verification`

They took 12 minutes in four JVMs at a load average of 130, and four classes took 270 to 354 s each.

- `SimulatedStoresTest` spent 280 s in one case, because `DocumentTable` rebuilt all damage marks for each put. It now changes only the adjacent ones.
- `PlantedBugTest` became four classes, and `SeedSensitivityTest` three.
- Seeds were not divided among classes, because rare paths are required of all seeds together. `SeedRunner` runs three at once, and consumes their results in seed order.

## What the full runs found

Three complete runs on 32 cores failed before one passed, in 615 s. Each failure led to a change.

| Test | Cause | Change |
|---|---|---|
| `RelayFaultTest` | e33756b dropped the push of committed epochs. Nodes fetched them after 30 ms instead, which hid it, except on a node without timers. | Restored in 2dfd5d7, with a direct test. |
| `SimulationTest` | The renaming in ef21a46 also changed the string `java.home`, and the message for a foreign cursor. | Both restored. |
| `SalvageTest` | Probably a reclamation, which replaced the table before its bit was flipped. | The test writes its range tombstone directly. Its assertions are unchanged. |
| `WriteMemoryIT` | A 16 MiB batch got `OVERLOADED` just after another, which the limits allow. | The test repeats a refused large write. Its assertions are unchanged. |
| `TableDamageFaultIT` | [Marks were too wide](damage-repair.md#what-the-fault-harness-found). | Fixed in the store. A rarer overlap can still fail it. |
| `FullDiskIT` | Probably [the filler took the ballast](disk-space.md#results). | Releases are limited. |
