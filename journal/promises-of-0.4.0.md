# The promises against the manual of 0.4.0

A tester who had not written the code compared the manual with the promises of 0.3.1 and of the specification of 0.4.0, whose ids these are. The tables have only the limits that those do not name. Pages are under `docs/`.

## Weaker in the manual

| Id | The manual says | Page |
|---|---|---|
| N29, N30, K4 | A prefix restore is not atomic above 32,767 documents or 16 MiB, above 4 MiB of index entries (warned of only afterwards), or above 1,000 documents before the finalization. So not for the brief's giant seller. | operating/backup.md |
| N30 | `--exact --into` is refused if either coordinate is above the root. A unique index stops a restore (at the first refusal without a prefix, above 10,000 roots, a cycle above 100), and `--dry-run` does not predict it. | operating/backup.md |
| K4 | "A rerun is safe": it now skips the intervals of any earlier interrupted run, however old, at that run's moment. The nodes of a killed command write for 15 s more. | operating/backup.md |
| K5, C7 | A prefix restore leaves the versions of unchanged roots, although "Versions" says that none matches. | operating/backup.md |
| N29 | One clock that is ahead shifts the moments of *all* arcs, also after it is corrected, until the others catch up. | operating/archive.md |
| N28 | A full disk, `recover`, `--accept-loss` and `stop`/`start` also leave unrestorable moments. Undetected old disks leave lost writes in the archive. | operating/archive.md |
| N24, N27 | A full disk cuts a feed's retention to 30 s. A feed does not detect old disks. | guarantees.md |
| N23, N22 | After an accepted loss a unique index can admit duplicates until it is rebuilt. | reference/data-operations.md |
| N4, N6, C9 | A keyed repetition whose results exceed 256 KiB gets `OUTCOME_UNKNOWN`, not the original result. A write whose gets return much can end with 504. Damage beyond parity and an accepted loss forget keys (C10). | concepts/transactions.md, reference/limits.md, repair.md |
| N34 | Maintenance does not exist before the finalization, so the upgrade to 0.4.0 has only `check-stop`, which reserves nothing. | operating/operations.md |
| N36, M12 | Any two nodes that are over half of a zone count as its outage: in a zone of two or three nodes, two dead nodes are never rebuilt without an operator. | reference/membership.md |
| N41 | Before the finalization nodes answer `/v1` with 503. | reference/http-protocol.md |
| N42 | A request has room for the history of about 30 arcs; split roots have an exception. | reference/clients.md, the known issues |
| N44 | The controller does *not* recover from a majority: it waits "if it lacks an owner"; only arcs with all owners serve. With three zones and one missing, nothing serves. A revocation can be lost. | reference/recovery.md |
| N46 | Only the network is saved: the returning node reads and rewrites whole arcs. | reference/membership.md |
| N33 | `status --check` exits with 0 beside slow nodes and an archive that is behind (warnings). | reference/status.md |
| B4, B7, N5 | A read of a split root can involve the owners of *any* partition (0.3.1: "several"). | guarantees.md |
| B2 | Known issues: a restored machine and `saved compare` can bring deleted documents back. | the known issues |
| C18 | Expiry now depends on clocks: a node that is far ahead deletes documents early and permanently. So do token expiry and archive moments, which P8 does not list. | guides/expiry.md, guarantees.md |
| C11, C19 | A cursor can come although no document follows, and a shallow read stops after 30,000 skipped documents. | reference/data-operations.md |
| U1, U4 | Node by node only from a finalized 0.3.1; older clients are refused. Batches of 0.3.1 clients across partitions can wait for each other after the finalization, and its `backup` "can fail". | operating/upgrading.md, CHANGELOG.md |
| U6 | `cluster recover --finalize-upgrade` is gone, against N18. So is `import` of saved files. | CHANGELOG.md |
| X7 | A gateway of 0.3.1 refuses every token with an expiry time. | reference/access.md |
| S4 | Feeds and the archive (2 h by default) postpone the erasure; deleted coordinates stay in expiry rows for two more days. | reference/disk-usage.md |

## Not made in the manual

| Id | Missing |
|---|---|
| B9 | No guarantee states that a growth moves about its share. reference/sizing.md plans with 7.6%, but internals/fleet.md has **8.8%, "Missed"**. |
| N47 | Made for the clients, but not in guarantees.md. N39 and N43 are only in internals/ or not at all: journal/open-items.md says that the spreading of a hot root's reads (N43) **is not built**. |
| K4 | The refusal of a target that is not empty is only implied by the rows of `--overwrite` and `--exact`. |
| N29 | "A backup under `drain --all` keeps transactions whole" is only in concepts/transactions.md. |
