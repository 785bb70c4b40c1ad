# Seeded runs past an accepted loss

The ordinary runs end at an emptied range, and never lose a committed entry. So no seed could find a bug of an override. `LossSimulation` is a separate kind of run, which leaves those runs as they are.

The history checker cannot express a loss, so each incident rewrites the history by what the cluster has reported.

- An emptied document becomes a delete. Without load it is exact. Under load its outcome is unknown, and the damage is one document per node, because a wide interval exceeded the search in 1 of the first 100 seeds.
- After a log loss, a root with a reported arc starts a new history from its recovered documents.

## What they find

| Code | Failing seeds |
|---|---|
| Log loss, before arcs logged their recovery | 17 of 800: repeated versions, open transactions, arcs without a leader, and unsaved puts |
| Table loss, before a salvage repeated its requests | 1 of 500 |
| A planted replay that ignores the logged outcomes, with damage at random documents | 0 of 300 |
| The same, with damage at documents that recent batches have read | 3 of 500 |
| A planted salvage that saves no logged put | 0 of 500. The catch-up leaves few such puts, so only `LoggedPutSalvageTest` covers this. |

That damage left almost no readable copy to save, so 40% of these seeds now also spare one owner that lags. The table is from before that.

No seed salvages without an owner on purpose; `MissedSalvageTest` does.
