# Responses were lost after a client's half-close

**Found by** an independent tester. A client that closed its sending direction after its request got status 200 with 4 of 12 MB. Over TLS, 10 of 10 puts were stored, and none got a response.

**Causes.**

- Netty 4.2.21 removes a half-closed socket from epoll when it has no interest left, and cannot add it again. The next write that filled the socket failed.
- Netty's BoringSSL engine closes both directions when it decrypts a `close_notify`, although TLS 1.3 closes only one.
- A node allowed a half-close only after a valid token for data, so its health checks and metrics did not.

**Fix.** Netty 4.2.22 keeps the socket registered. `TlsRecordGate` passes records to the TLS handler one at a time, and none while a response is due, so a `close_notify` is decrypted after the last response.
The held bytes count against the budget of socket buffers, and reading stops meanwhile. Nodes and gateways share both, and `HttpService` allows the half-close for every HTTP connection. A native connection removes the gate at its first byte.

**Rejected,** by reading. A subclass of the engine or of the channel: the methods or classes are final. The JDK's engine: the native protocol shares the port, and would lose BoringSSL. Holding only records of the size of an alert: a client may pad it.

**Cost.** One more handler for HTTPS, not measured. A `close_notify` within a request body still gets no 400; nothing is stored then.

**Tests.** `HttpConnectionTest.responseThatFillsTheSocketIsCompleteAfterAHalfClose`, `HalfCloseIT`.
