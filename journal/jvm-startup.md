# JVM startup

## Problem

A local cluster starts six node JVMs at once and should serve within 5 s. Every client command starts one more JVM.

## Method

The server did not exist yet, so a probe program stood in for it. The probe parses arguments with picocli, round-trips JSON with
Jackson and binds a Netty epoll socket; as a node it also opens an empty RocksDB. JDK 25, on a shared 32-core machine with a load
average of 7 to 10, so the spread is wide. Variants ran alternately, three times each. All figures are wall-clock seconds.

| Options | One client | Six nodes on 2 cores |
|---|---|---|
| None | 1.37, 1.04, 1.10 | 4.41, 5.11, 4.34 |
| `-XX:TieredStopAtLevel=1` | 0.88, 0.93, 0.90 | 3.25, 3.94, 4.17 |
| The same with `-XX:+UseSerialGC` | 0.88, 0.99, 0.95 | 3.58, 3.76, 4.22 |
| An AOT cache trained on the probe | 0.64, 0.75, 0.74 | 3.18, 3.12, 3.52 |

A second series measured RocksDB's 17 MB native library, which each process extracts from the jar unless it is on `java.library.path`.

| Options | Six nodes on 2 cores |
|---|---|
| None | 6.89, 4.96, 6.31 |
| Library unpacked by the build | 4.43, 4.10, 5.12 |
| The same with the AOT cache | 2.54, 3.20, 2.61 |

## Decision

- The build unpacks the native library into `lib/`, and the launcher puts that directory on `java.library.path`.
- Short client commands run with the C1 compiler only, which also halves their CPU time (1.5 s to 0.8 s). Nodes, the gateway, `import`,
  `export` and `bench` keep C2, because their steady-state throughput matters more.
- The serial collector gained nothing and is not used.
- The AOT cache is the largest gain and is not in use. It needs a training run of a real node after each build, and it is valid only for
  the jars and the JDK that it was trained on.

The launcher itself, with its JDK search and its up-to-date check, took 17 ms per run on the nearly empty source tree. It reads the JDK's
`release` file instead of running `java -version`.
