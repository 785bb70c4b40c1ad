# Closing a client stranded calls

An independent tester closed clients while they connected. Futures failed with RejectedExecutionException, and some never completed.

**Cause.** `Connector.openSocket` threw the rejection by its closed resolver through the dispatcher, which then never registered the call.

**Fix.** The rejection closes the connection like any other failure to connect.

**Tests.** `NodeConnectionTest.closedConnectorClosesTheConnectionInsteadOfThrowing`.
