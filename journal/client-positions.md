# Clients as witnesses of log positions

**Symptom.** All owners of an arc rebooted on disk copies. No epoch separated the copies from the later writes, so a gateway read older values than it had written.

**Cause.** Clients remembered only epochs.

## Options

They were compared by counterexample. Only the last was built.

| Option | Outcome |
|---|---|
| A periodic epoch | It only narrows the window, and wakes an idle cluster. |
| The highest log index or version of each arc | Other clients' writes take the new branch past it. |
| The index at which the last recovery began | A second reboot of the new branch hides the first. The lost branch can also have a higher term, since each recovery draws its own. |
| The client compares, from data in each response | Each response would need the list of recoveries, and a write would be applied before the client notices. HTTP clients would each need the rule. |
| **The client returns (term, index), and the replica checks it against the starts of its recent terms** | Two committed entries conflict if their terms and indexes are ordered differently. Each start is such an entry, so a forgotten one never causes a false alarm. |

A replica keeps eight starts, and drops ordinary elections before recoveries. The position needs no other state of the client, so it can become an opaque token of the HTTP API.

## Who may stop the cluster

A refusal affects only its sender, and needs no signature. Stopping other clients does. Only the results of writes are signed, so a page costs no HMAC, and every acknowledged write has one witness with a proof.
A client that has only read protects itself alone. The leader verifies a report after a read barrier, because a deposed leader also lacks later terms.

The whole cluster stops, as it does for a conflicting history. Stopping one arc would have to follow its moves and splits, and needs a second state in `status`, readiness and `cluster recover`.

An administrator's report needed no signature at first, like that of a history. But only the signature of a position names its cluster, and the threads of one client can start on two clusters with the same root token.
The position of one would then have stopped the other. The price is that a report ends with the root token that has signed it.

## Accepted losses

`RecoverArc` could not be the sign of an accepted loss, since elections log it without any operator. It has a flag now, which raises a stamp in the lineage; positions with a lower stamp are void.
The stamp is at least the wall clock, because an arc that is created again has forgotten its last one. A wrong clock can then make a client wait until its restart, but no earlier report counts after an override.

## Wrong guesses

- That only leaders need to check their log's end. After snapshots of all machines, both branches had the same term, and a follower served the old document. Any replica now refuses an index that its log lacks.
  Appends go to all followers at once, so that should rarely cost a retry.
- That a refusal needs to affect only its arc. A zone that was cut off from its peers, but not from the clients, now refused reads whose rejected results used to lower its score.
  19% of the reads in `ZoneLossTest` contacted a third owner, against a limit of 10%. A refusal now counts against the scores of its node.
- That term starts should be recorded only after the finalization. Replicas learn of it at different indexes, and the simulator's comparison of their states failed. They are always recorded; 0.3.1 skips the field.
- That a client forgets its positions when it switches topologies. One had written to a fork before it fetched that fork's recovery, so it never switched, and the valid history refused it for good.
  The positions now follow the history in the responses.

## Twins

- The I/O threads of a client share one table, and a gateway keeps it when its token changes.
- A child of a later split is checked against the position that the client saw in its parent.

## Reads that a node coordinates

At first such a read checked only the arc that it addressed.

| Option | Result |
|---|---|
| Send the client's positions to each partition | Not built. Equal reads share a round, so one client's refused position would fail the others, and the latest position does not stand for those of another branch. |
| **Return each partition's position and term starts, and let the client check them** | Chosen. It compares them with what it had seen before it sent the read. A child that it does not know yet is matched to its parent by an extent, which is clipped to the client's own scan. |

A read skips a sealed partition, and a partition on old disks can be sealed where it has lost the client's write. So the coordinator keeps the witness of its last empty scan with the seal.
That witness is old, and a higher term than its own proves nothing. So a lost write stays unnoticed there if its branch had a higher term, as after a reboot, or the same one, as with snapshots of machines.
Reading the partition whenever a client has a later position would close that, but would end the skipping for every client that has read it once. `SeenPositionTest` has an expected failure.

## Open: batches across partitions

Such a batch returns only the position of its coordinator arc. Those of the other partitions would have to pass through the coordinator's log.
`SeenPositionTest.batchAcrossPartitionsIsWitnessedInEach` is an expected failure.

## Cost

A client keeps one entry per arc. A page has 46 more bytes, and takes about 1 µs more on the client and the node together; a page took 570 µs of the nodes' CPU in release 0.3.1.
That is from a loop that encodes, checks and records a read without documents, over 4,801 arcs with a new position each time: 1.7 to 1.9 µs against 0.6 to 1.1 µs, in four alternating runs on a contended machine.
No benchmark of a whole cluster was run.

**Tests.** `SeenPositionTest`, `ArcLineageTest`, `HistoryReportTest.onlyASignedPositionIsAcceptedFromAClient`.
