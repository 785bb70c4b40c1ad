# Arcs that no command brought back

## How it showed

Independent testers found three cases on real processes. In each, every override timed out.

| Case | Cause |
|---|---|
| The surviving log ends before a split, by log damage or because its owner was down | The parent still covered the children, and only a split creates a state for them. |
| The survivor has missed a move | Its membership named a former owner, which never votes. |
| With factor 1, the only owner restarts empty, as `recover --lost` advises | No replica has a state, so nobody stands for election. |

A survivor that has skipped a split by a snapshot, and a controller without any copy, are the same as the first and the last.

## Fix

During an override, the topology decides which arcs exist and who votes in them.

- An election counts the owners of the topology if the log has missed a completed move. All of them must vote or be declared lost.
- `RecoverArc` narrows the parent to its extent in the topology. The rest becomes a retained range.
- If no surviving owner has a state of an arc, the one with the newest retained range creates it again (`ArcRecreator`), after the others have saved theirs.
  Without any range, that needs `--accept-log-loss`, and the arc starts empty. The controller is created from the topology. The new state has term 0, so every real replica outranks it.

`status` at first showed only a `recovering` node, and the command did not name the arcs that it created again. Both now report the arcs of which no owner has a replica.

We rejected letting the parent create the children as a split does. A child that lives on elsewhere would then lose its elections to the stale copy.

## Tests

`LostCommitsTest`, `RecoverCommandIT.arcsOfAnEmptiedOnlyOwnerStartEmpty`.

## Cost

It needs [format version 6](recover-before-finalization.md). An arc that is created again has no recorded results of writes.

## Versions of an arc that starts empty

A review suspected that they can fall, and five recoveries of one arc on real nodes lowered them twice. Each starts at the cluster's initial version plus a random gap below 2^44, while the documentation promised a jump.

No surviving node knows the last version, and neither restores nor accepted log losses are recorded in the topology, so no upper bound exists. Versions promise no order, only that none repeats.
The random gap keeps that with a probability like that of a [restore](../docs/operating/backup.md#versions). We corrected the documentation, and changed no code.
