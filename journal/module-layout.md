# Modules and terms

## The problem

`jdeps` found a cycle of 12 packages in `node` and one of 5 in `cli`. The stores depended on the whole node for their interfaces. About 15 concepts had invented names, and "piece" meant three things.

## What changed

The cycle in `node` had only two causes: the options lived in the package that wires everything, and the shared log lived in `store`. Moving four classes removed it. `storage-api` and `controller` became modules.

The renames were scripted. A renamed local variable can silently shadow a field, so we compared the instruction sequences of all methods before and after; they were equal.

## Not done

| Proposal | Why not |
|---|---|
| Split `protocol` into client, peer and admin packages | Outside a named module, the variants of a sealed interface must share its package, and `Request` has all three kinds. |
| A module for HTTP | Only `server` uses it, so it is the package `server.http`. |
| Constructors that take their services instead of `NodeContext` | It causes no cycle. The change is not mechanical, and remains open. |
| Rename `STALE_FLOOR`, `Location.Piece`, `piece_count` and the word "piece" in command output | Programs and dashboards can depend on them. |
