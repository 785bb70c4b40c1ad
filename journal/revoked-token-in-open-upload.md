# A gateway accepted revoked tokens in two places

Found by an independent tester.

- A client sent the head of a chunked request before a revocation, and its body 25 s after. It read and deleted documents, because the token was
  checked only at the head. `HttpConnection` now resolves it again each time that it runs the handler. That also covers a large read that is repeated
  after waiting for memory, and an upload during which the gateway's own token is replaced. It costs a second SHA-256 per request.
- `/metrics` accepted the gateway's own token even if it was revoked or had prefixes. The gateway leaves the check of that token to the nodes, and no
  node sees this request. It now asks a node for the permissions; so, as with every other token, `/metrics` gets 503 while no node is reachable.
  Every other route with a token calls a node.

Tests: `HttpConnectionTest.tokenThatIsRevokedDuringAnUploadIsRefused` and `metricsCheckTheOwnTokenOfTheGateway`.
