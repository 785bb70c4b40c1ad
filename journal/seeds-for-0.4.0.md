# New seeds for 0.4.0

The release was to pass 50,000 new seeds. **It has not.** The machine had time for 37,500, of which 23 failed. Three more failed in batches that were stopped. A seed replays only at its commit.

| Commit | Seeds | Failed |
|---|---|---|
| 2c0ea5d2 | 5,000 each from 500000 and, with indexes, from 2500000; 3,000 each with `--expiry` and `--accept-loss`; 2,000 each with `--archive` and `--power-cut` | 12 |
| 047d9b10 | 7,500 from 700000, and 5,000 from 2600000 | 8 |
| bbef52dc | 2,500 each from 800000 and 2700000 | 3 |

## Faults of the product

| Seeds | Failure | State |
|---|---|---|
| 707073 | [A scan missed the children of a split](split-after-a-later-fence.md) | Fixed |
| 2601444, 707290 | [An arc never switched to change sets](unfinished-commit-after-a-split.md#it-also-blocked-the-switch-to-change-sets) | Fixed; both pass with the fix |
| 500707 | The child of a split has no leader. One owner missed the split, and the only one that had applied it got an old disk 0.5 s later. The third had the entry, did not know that it was committed, and took a snapshot of the parent from beyond it. By the code, it keeps the documents as a retained range for an operator. | Open, without a test |
| 620483 | With `--accept-loss`, no node has a replica of one arc after several logs lost records, and it stays without a leader. | Open; not analysed |

For 500707, a follower could apply its own log through a split that the snapshot confirms. That needs a new argument for the safety of Raft, so it was not built.

## Limits of the simulator

| Seeds | Failure | Cause |
|---|---|---|
| 2503681, 600855, 505142, 505712, 702663, 2604698, 708203, 2701164, 502248 | An arc waits for `scrub --accept-loss`, or answers `DATA_DAMAGED` | Two owners are damaged, and the third is behind the log or empty. The simulated operator does not expect that. In 505142, damage to the rows of one arc also hit those of a stripe whose documents were damaged elsewhere. The others were classified by their final state. |
| 501337, 2503370, 2504797, 600844, 601405, 2603537, 2701874 | No verdict on the history | In the first three, each root is linearizable. The search for one order of all roots has no reads to guide it among the writes of unknown outcome, and stops at the final transaction. **Such a seed could hide a violation.** |
| 2502443, 2601436, 2604021 | The last query finds its index still being built | In the first, an accepted loss restarted the build just after the check had waited for it. |
| 620681 | A lost put is in no saved file | Its text was readable only as the previous document of an intent. |
| 800809 | A gap in a feed | It follows `cluster recover --lost`, which the topology had not recorded, and the check takes its permission from there. |

None of these checks was loosened. The history checker has since gained [two short searches](history-checker.md), which decided seed 214, but not all such seeds.
