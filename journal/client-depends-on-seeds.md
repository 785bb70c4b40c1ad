# A connected client still depended on its seeds

**Found by** an independent tester.

| Symptom | Cause | Fix |
|---|---|---|
| Large calls failed if the only seed died just after `connect`. | A loop shared its topology only at the start of its next call. | It also does at the end of a call, and before each poll. |
| A gateway whose seeds had left never adopted a new token. | The client for that token started from the configured seeds. | It also gets the known members, and must reach the known epoch. |

**Twins.** The other clients that outlive a call, those of `HistoryProber`, address fixed nodes on purpose.

**Tests.** `ReusedAddressTest.largeCallsUseTheTopologyOfConnectAfterTheSeedHasStopped`, `GatewayTokenIT`.
