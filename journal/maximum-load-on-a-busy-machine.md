# Maximum-size calls on a busy machine

## The problem

`MaximumLoadIT` failed in the CI after 406 s, and the summary had cut off the violation. We ran the harness with its options on two or three cores of a machine with a load average of 120 to 200.
There a task of 100 ms of CPU time takes 1 to 2 s. Each figure below is a single run, under a load that varied.

Our guess was the scrub. It was slow, but the first three failures that we reproduced had other causes.

| Phase | Limit | Before | Cause |
|---|---|---|---|
| Start of the feed, with an index build | 120 s each | 45 to 108 s | Each step needed one round in which all arcs answered, and each request began again |
| First cursor of a consumer | 120 s | Over the limit once | The same |
| Batch of four patches of 4 MiB | 120 s | Over the limit in 3 of 3 runs on two cores | Repeated prepares, and those of ended attempts |
| Batch of four small patches of large documents | 120 s | 55 and 58 s | The same |
| Export of the feed's consumer | Retention of 180 s | Over the limit once | One arc after another, and a failed page restarted it |
| Scrub | 180 s | 81 s on three cores, 159 s in an earlier run | Each partition read the change values of all others |

## Large change values

Change rows sort by second and commit time, so the partitions of a root interleave them. A scan that skips a value still reads and decompresses its block.

| Option | Outcome |
|---|---|
| Sort a second's rows by owner | Rejected. A cursor needs the commit order, and a seek still loads a foreign block. |
| RocksDB's blob files | Rejected. Parity, copies and salvage know only tables. |
| A second key in the storage layer | Rejected. An import writes sorted tables, so it would need a third file, and damage marks and purges a special case. |
| **A family that sorts by owner, for values above 4 KiB** | Chosen. Snapshots, purges, marks and the scrub handle it as any other. Only the feed's scan and the sweep follow the reference. |

The keys and small values of other partitions are still passed over.

## Large prepares

A trace of each part showed a cycle in which every failed attempt made the next one fail:

- The router repeats a prepare whose vote is late, and a relaying follower gave up after 1 s. Each repetition was paced and evaluated again, so that the first one timed out in the queue. Now it joins the running one, and relays and calls get 1 µs per byte.
- A decider aborts only the intents that it knows. The other parts went on to store 4 to 8 MiB each, which filled the memory for intents and locked the documents of the next attempt. Now a part of 1 MiB or more asks its decider, and a large one waits up to 1 s for that memory.
- A large write was charged at its arrival and again for its evaluation, so it waited up to 2 s for its own charge.

Failed: sorting only the members that have siblings reduced the merge of a tree of 4 MiB from 100 to 82 ms, too little to keep it.

## The start of a feed

The answer of an arc stays valid, so a reader now accumulates them over rounds, and a node keeps an unfinished start for the next request. A reader first asks the leader that its own replica knows.
A request that times out leaves its reader under the cursor that the consumer still has.

## The mirror's export

The harness's consumer exported the whole cluster for each shard, one arc after another, and began again after any failed page. It now exports its own shard in eight segments, and repeats only the failed page.

## Results

On three cores, at a load average of 140 to 150:

| Phase | Limit | Two runs of `MaximumLoadIT`, s | The four other kinds of run, s |
|---|---|---|---|
| Start of the feed, with an index build | 120 s each | 32, 13 | 7 to 13 |
| Export of the mirror | 180 s | 5, 10 | 11 and 41 in two of them |
| Slowest maximum-size write | 120 s | 17, 30 | |
| Slowest maximum-size read | 120 s | 33 for all four, 5 | |
| Recovery | 120 s | 2, 1 | Up to 37 |
| Scrub, with the start of its JVM | 180 s | 34, 47 | 18 to 42 |
