# A full pipe on standard error stopped a node

**Found by** an independent tester, who filled the pipe of one of three nodes and stopped another. Every request failed.

**Cause.** The logger writes on the calling thread, which is often the event loop.

**Fix.** In a node, a gateway and `dev`, `BufferedErrorStream` replaces `System.err` unless that is a regular file. Another thread writes, and the caller waits up to 50 ms for it. So a working pipe has each line before a crash.
After one timeout nobody waits until the pipe has taken all output. Output beyond 1 MiB is dropped, and a later line has its size. An exit waits up to 1 s for the rest.

**Rejected.** A queue without the wait: `ExitOnOutOfMemoryError` and a kill run no hook, and would lose the lines that explain them. `O_NONBLOCK`: it also affects the other processes that share the pipe.

**Remains.** A log file on a hung disk still blocks, and so do the JVM's own warnings.

**Test.** `BufferedErrorStreamTest`.
