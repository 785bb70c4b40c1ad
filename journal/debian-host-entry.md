# A node listened on loopback only under Debian's host entry

An earlier report on the runbooks named the entry `127.0.1.1 HOST`.

**Cause.** The node bound the local resolution of its `--address`.

**Fix.** With TLS and without `--listen`, a name that resolves to 127.0.1.1 means all interfaces. The gateway's runbook already passes `--host 0.0.0.0`.

**Tests.** `ListenAddressTest`. It was not tried on a host with that entry.
