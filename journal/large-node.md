# One node with 100 GB

`scripts/benchmark-large-node` loads 9 million shoppers, which is 100 GB of JSON, into one node with 8 GiB of memory. It then measures the node's memory, its restart, cold pages and the move of its data to a new node.

**We have none of these figures.** In the one run, at 66111620 on 32 cores, the load step had not returned when our timeout of 943 s ended the script. We had estimated 12 to 15 minutes for all steps.

The machine used 5.4 cores on average, 1.6 of them at low priority. Its CPUs waited 364 s for I/O, and 2.5 s for their host (steal time in `/proc/stat`). An identical machine had 80 GB of free disk space, and the script needs 70.

The script discards the progress output of the load, so the run does not distinguish a slow load from a stalled one or a full disk. The next run should keep that output, and start with fewer shoppers or a much longer timeout.

## What bounds the load

The script now shows the progress. **The load was probably just slow:** one thread writes a node's store. On the 24 nodes of [the fleet](saturated-store.md) it used 0.9 to 1.0 cores at 60 to 70 MB/s, beside 0.7 to 0.8 for the event loop and about 2 for compactions.
Locally, on a machine with a load average of 140, 3 GB loaded at 31 MB/s, with 0.45 cores for that thread and 0.41 for the loop. Both give about 70 MB/s per core, so 100 GB need about 24 minutes. We had allowed 16 for all steps.
