# One slow host name blocked all new connections of a client

**Found by** an independent tester, as a lead. An injected resolver confirmed it.

**Cause.** Each I/O thread, and each new attempt after the handshake timeout, started another lookup. Four of them occupied all resolver threads.

**Fix.** `Connector` shares a pending lookup between the attempts on one address. Four slow addresses at once still delay the others.

**Test.** `ConnectorTest`.
