# A failed CI run did not name its cause

## Problem

The CI refused four submissions of 0.4.0, and keeps only the end of the output. Twice, that end named no failed test. `@TempDir` deleted the logs and histories of failed tests.
`FullManifestTest` once hung for 13 minutes past its `@Timeout`, without a thread dump, and `TestNode` waited for a node that had already failed until the test timed out.

## Options

| Option | Result |
|---|---|
| Read the XML reports of Surefire | Not chosen. A hung or crashed JVM writes none, and the other runners have none. The summary parses the output of each job. |
| A default JUnit timeout | Not chosen. It only interrupts, and covers neither jqwik nor the other runners. The runner follows the start and the end of each class in Maven's output. |
| Stop a job by its process group | Not enough, since nodes and test JVMs have their own sessions. The runner finds the processes by an inherited variable, and a forked guard stops them if the runner is killed. |
| A wrapper for the test JVM that runs `$JAVA_HOME/bin/java` | It started itself about 4,400 times: Surefire points `JAVA_HOME` at the wrapper. The wrapper restores the variable. |

## Tests

`.ci/test_run_jobs.py` runs stub jobs: success, a failure of each job, 99 failures, a hang, SIGTERM and SIGKILL. `TestNodeTest` covers a failed start.

Planted failures, with narrowed jobs on four cores, were named in the last lines: an assertion, an exception, a timeout and an uninterruptible hang in JUnit; NullAway; the Java format; ruff; mypy; a failure and a hang in each of pytest and
node's runner; a page of the manual; the first step of the examples; and `promtool`. For a hang in node's runner, the summary has only the file.

## Runs and their failures

| Run | Result | Cause |
|---|---|---|
| Whole, before any fix | `MaximumLoadIT` failed, after 2,304 s | [Starvation](ci-scheduling.md), and [attempts that refused each other](attempts-refuse-each-other.md) |
| Whole, on the same code and a faster machine | `LocalClusterIT` failed, after 1,286 s | [A connection during a shutdown](accept-during-shutdown.md). Two runs of the fault harness shared three cores with its first stage. |
| Unit tests, with some fixes | `FullManifestTest` failed, and `ManualTest` | Probably [the refill of the ballast](refill-takes-inodes-of-a-flush.md); journal entries that the index lacked |
| Unit tests, with most fixes | `ManualTest` failed | The same index |
