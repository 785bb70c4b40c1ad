# A gateway named the prefixes of its own token

**Found by** an independent tester, with a token that permitted a coordinate which the gateway's token did not.

**Cause.** A node's refusal describes the token of the connection, and the gateway relayed it.

**Fix.** For a caller with another token, `GatewayApplication` replaces each refusal that names a token other than the caller's. That also covers the role and the expiry.

**Test.** `HttpConnectionTest.refusalOfTheOwnTokenOfTheGatewayDescribesItToNoOtherToken`.
