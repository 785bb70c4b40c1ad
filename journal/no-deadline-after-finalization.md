# The first write after a finalization had no deadline

An independent tester stalled the first write of a gateway after `finalize-upgrade`. It timed out, and then overwrote a later put. A node sent its clock only
once format version 6 was enabled, so an older connection had no sample from which to derive [the deadline](late-write-after-timeout.md).

The deadline is neither logged nor forwarded, so it needs no finalization. A node now sends its clock on every connection of version 6, and accepts a deadline
at any enabled version. That also covers the twins: all writes before the finalization, and a connection opened before the node belonged to a cluster.
Tests: `NodeNetworkTest.firstResponseHasTheClockBeforeAnyVersionIsEnabled` and `ConnectionVersionTest.deadlineNeedsNoFinalization`.
