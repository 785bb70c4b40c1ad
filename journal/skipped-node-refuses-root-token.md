# One node's refusal of a token failed the call

An independent tester woke a node that a token-only rotation had skipped. Up to half of the reads with the valid root token then failed.

**Cause.** `ArcCall` and `AnyNodeCall` took the first UNAUTHENTICATED as final.

**Fix.** A call to an arc needs that refusal from a majority of the owners, and a topology request asks the other nodes for up to 1 s. An invalid token thus costs more round trips, and gets UNAVAILABLE if only a minority answers. A first version also continued the resolution of a token after a refusal. That lets a lagging node overrule a revocation, so it was withdrawn. Now a resolution that has met a refusal needs more acceptances than refusals, and ends at two more refusals than acceptances, or after 1 s.

**Tests.** `TokenRefusalTest`, which replaces the UNAUTHENTICATED case of `WriteOutcomeTest.refusalOfTheOnlyAttemptIsReported`.
