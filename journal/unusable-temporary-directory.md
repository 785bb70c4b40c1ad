# Nodes and gateways needed an executable temporary directory

**Found by** an independent tester: with a `noexec` one, a node died with `UnsatisfiedLinkError`. Our test showed the same for a gateway and a directory that cannot be written.

**Cause and fix.** Netty extracts its epoll and TLS libraries there. The build now unpacks them into `lib/`, as it did those of RocksDB and Zstandard.

**Test.** `ProcessEnvironmentIT.nodeAndGatewayServeWithoutAUsableTemporaryDirectory`.
