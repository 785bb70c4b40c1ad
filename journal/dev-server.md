# `arcstore dev`

## Problem

A store for an application's unit tests was `cluster start --nodes 1`: three JVMs, a fixed port, processes that outlive a crashed test run, and about 10 s.
The target was 2 s, with a goal of 1 s.

## Start

The node and the gateway are the production classes, in one JVM. Seconds from the launcher's start to the printed line, on 4 cores of a shared machine with a load average of 9 to 16:

| Variant | Seconds |
|---|---|
| C1 only | 1.37 to 1.80 in 7 runs |
| The same with the serial collector | 1.66, 1.55, 1.70 |
| A dynamic class archive | 1.27, 1.21, 1.07 |
| An AOT cache (chosen) | 0.82, 0.80, 0.83; later 0.79 to 0.97 in 5 runs |

A class-loading log showed 6,200 classes spread evenly over the whole start, so there was no single step to remove.

The cache takes 6 s to train and 42 MB. Training in the build would slow every build, and training at the first exit would slow the first `stop()`, so the first `dev` trains in a background process
at the lowest priority. `-XX:+AutoCreateSharedArchive` was not tried, since parallel test workers would write one file without an atomic rename.

## Reset

| Option | Outcome |
|---|---|
| Export, and delete each root | Not built. It keeps idempotency keys: a test that writes with a fixed key would get the previous test's version, and store nothing. Every later kind of state would need its own deletion. |
| A new cluster in the same process (chosen) | 0.18 to 0.55 s, typically 0.24 s. A Java client is bound to its cluster, and must connect again. |

Only temporary data can be reset, so that a test suite with the wrong URL cannot empty a developer's directory.

## A mistake

The first reset failed with "neither empty nor an Arcstore data directory". That looked like a storage thread that outlived `close()`, but `strace` showed no `rmdir` at all:
`PathUtils.cleanDirectory` of Commons IO deletes files and keeps directories, unlike `FileUtils.cleanDirectory`.
