# Global and unique indexes

## Problem

A unique e-mail address needed a second document, and one failure orphaned a profile. A look-up must see every acknowledged write, and take at most three times a get.

## Options

| Option | Why not |
|---|---|
| Entries that follow a feed | They lag, and cannot be unique. |
| Entries as documents of hidden roots, written in the same transaction | Every put becomes a transaction, and the old values are known only after its evaluation, so it needs a round more. A recursive delete or an expiry cannot list its entries. Scans, feeds, backups and archives must all hide those roots. |
| **Claim, then write** | Chosen |

A row belongs to the hash of its index and values, and lists *candidates*. The decider of a write adds its documents to their rows, and only then decides. No row takes part in a commit, so the commit protocol is unchanged.

**Invariant:** a document that has some values is a candidate of their row. A look-up reads the row, gets the candidates, and returns those that have the values.

## Removing a candidate

A candidate is removed after its leader has answered a *probe*: the document lacks the values, and neither an intent nor a running request (`ClaimTable`) is giving it them. The answer waits for a commit, so a deposed leader cannot give it.
The removal is conditional on the *stamp* that the row had before the probe. Each claim draws a new stamp, so a request that starts after the probe defeats the removal.

A unique claim must remove all other candidates in that way, except those from which its own request takes the values. Of two requests for one value, the second therefore finds the first running or finished.
It retries for about 60 ms, and then yields as after a lock conflict. A violation is recorded like a failed condition, so a retry gets the same answer.

A write removes the entries that it has made stale 100 ms later, as far as it can. Each arc probes all its entries every three hours, a sixteenth of the erasure deadline. That finds those of recursive deletes and of lost leaders.

An empty unique look-up is repeated until it sees one stamp twice, since a transaction can move the value between its two reads.

## Builds and losses

A build claims the entry of each document. A duplicate fails it only if the document has not changed since the snapshot of the step, and has no intent, so both documents had the values at the moment of the probe.

An arc that accepts a loss can lack the entries of any other, and even its knowledge of the index. So the controller compares the loss stamps of all arcs every 5 s, and starts a new build epoch everywhere.

## What the simulator found

- The table of recorded results had no code for a violation, which stopped the node that applied it.
- A row with two stale candidates lost only one per sweep, because the first removal changed the stamp for the second (seed 2000121). A removal now probes again with the new stamp.

`PlantedGlobalIndexBug` has six defects, which the scripts of `GlobalIndexTest` catch. `UniqueWorkload` and the harness's `UniqueLoad` contend for a few values, and no transaction of gets may show one twice.

## Figures

In the run of [local-indexes.md](local-indexes.md#figures), the median get took 0.72, 0.70 and 0.58 ms, and the unique look-up 1.81, 1.75 and 1.63 ms, which is 2.5 to 2.8 times that. The cost of a write with a global index was not measured.
