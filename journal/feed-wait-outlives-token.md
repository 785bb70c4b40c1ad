# A waiting read of a feed outlived its token

An independent tester read that a gateway or node checks the token of an HTTP request once, and then waits for changes with its own token, for up to 60 s.
So a consumer received changes that were written after `token revoke` had returned, or after its token had expired. The native protocol had the same gap for one wait of 2 s.

The token is now checked again when the page is complete: by `AuthorizedClient` for HTTP, and by `ClientAuthorizer` for the native protocol. A refused page moves no cursor.
Cancelling the wait at the revocation would need a registry of waits for each token, and would only free a connection sooner. No other request waits for later writes.

`FeedIT.aWaitingReadGetsNoChangeFromAfterTheRevocationOfItsToken` covers the three paths, and fails without the fix.
