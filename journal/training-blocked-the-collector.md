# Dictionary training blocked the collector

**Problem.** `Zstd.trainFromBuffer` holds its output array in a JNI critical section for the whole training. The collectors of nodes, Serial and ZGC, wait for such a section, so every thread that allocates stops too.

**Fix.** The samples and the output are in a confined `Arena`, passed to `trainFromBufferDirect`. `ZstdDictTrainer` makes the same call, but its direct buffers are freed only by a collection.

Three nodes of 512m, the gateway and the command on one core of a shared machine; an import of 30 MB of retail orders; `/health` of each node polled every 100 ms. The builds differed in that one class, and ran alternately.

| Build | Slowest `/health` in four runs | Import |
|---|---|---|
| Arrays | 2.30, 1.26, 1.91, 1.58 s | 26.3 to 27.4 s |
| Arena | 0.55, 0.51, 0.51, 0.43 s | 25.2 to 25.4 s |

The report had `OUTCOME_UNKNOWN` and 19 s. With these documents all eight imports succeeded, so that failure was not reproduced.

**Other critical sections.** The disassembly of the JNI entry points of RocksDB and of Netty's two libraries shows no call of `GetPrimitiveArrayCritical`; their helper functions were not searched.
Those that we reach in zstd-jni cover one document below 256 KiB, or the preparation of one dictionary of at most 512 KiB. Their durations were not measured. Only commands use gzip.

**Test.** `DictionaryTrainerTest` demands five collections within one native call.
