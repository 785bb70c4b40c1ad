# Aborted TLS connections logged warnings

**Found by** an independent tester. A gateway logged `epoll_ctl(..) failed` for some of the connections that clients aborted.

**Cause.** Netty reports that socket error as `UncheckedIOException`, and `HttpConnection` closed silently only after an `IOException`.

**Fix.** It treats both alike. **Test.** `ConnectionLoggingTest`.
