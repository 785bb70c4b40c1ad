# A node loaded certificates with which it could not work

Found by an independent tester. A running node loaded the certificate of another host, and could no longer be reached; or a gateway's, which lacks
`clientAuth`, and could not rejoin. Invalid files should have left the previous ones in use.

## Cause and fix

The handshake that `TlsIdentity` runs in memory verified no host name, and presented no client certificate. A node now dials itself as a peer
would: with its own certificate, and under the host of `--address`. The same check refuses a start.

## Twins

- A gateway does not know its public host. It now refuses a new certificate that has no name in common with the previous one; a restart changes the host.
- A `ca.crt` that was cut off within its second certificate loaded as one authority, which revoked the other. It is refused.
- The expiry metric covered only the first certificate of `tls.crt`. It now covers the chain and the authority that issued it.
- The deployment guide kept a gateway's token in `pki/gateways/HOST/`. After that token was replaced on the host, the copy at the next renewal restored the
  revoked one. A running gateway refuses to adopt it, but a restarted one is then locked out. The guide and `deploy/` now keep the token outside that directory.
- A gateway that did not trust the nodes logged nothing, and its responses hide the cause from unverified callers. `ConnectivityLogger` now fetches the topology
  every 5 s and logs a failure, which also shows a revoked token.

Tests: `CertificateReloadTest`, `GatewayTlsIT`.
