# Checking every benchmark answer without storing documents

The benchmark has to check 180,000 pages a second, about 1.5 GB/s, against 43 million roots, on about 10 cores, and it has to
run again on a cluster that holds an earlier run's data.

## Content

| Option | Result |
|---|---|
| Keep a hash of each document | Not built: 8 bytes for each of about 590 million documents, and the state is lost between runs. |
| A checksum inside each document | Not built: a merge patch or a re-serialization (`jsonb`, BSON) changes the bytes. |
| Regenerate from seed, root, key and revision | Chosen. |

Documents are concatenated from pools of 8,192 products, addresses, names and sentences, plus random numbers and tokens.
Checking a page took 8.8 to 12.8 µs of CPU over six rounds of 100,000 pages (8.1 KB on average, 40 million shoppers, a busy
machine), so about 2 cores at 180,000 pages/s. The checker's heap for 43 million roots was 857 MiB.

A document whose bytes differ is parsed and compared as a tree. That path is far slower. With the chosen peer schemas it
sees only profiles, but with `jsonb` or BSON bodies it saw every document and saturated the generator.

The whole generator, with an in-memory database inside the same process, completed 175,853 pages/s and 35,052 writes/s on 7.6 of 10
cores at a target of 180,000. Its latency was useless (p99 2 s): the machine's load average was above 30. Whether it holds the
full rate at low latency through a real client is still to be measured; `--shard` spreads it over processes if not.

## Overlapping writes

Queueing a shopper's second profile patch behind the first would make the expected value unique, but it closes the loop for
exactly the busiest shoppers. Patches therefore overlap, and an acknowledgement supersedes only the writes that had completed
before that write was sent. A write with an unknown outcome is never superseded. The rule is sound, and slightly lenient: of
two overlapping writes, a read may return either, even after another read has seen the other.

## Earlier runs

| Option | Result |
|---|---|
| Delete each root before loading | Not built: it doubles the load, and fills a log-structured store with tombstones just before the measurement. |
| Read every root first and adopt its state | Not built: minutes at full size, and it warms the caches of a cold run. |
| A run counter stored in the cluster | Not built: shards that start together race on it. |
| The start time as run id, inside every revision | Chosen. |

An earlier run's document is recognizable and still verifiable, since no database can fabricate its content. The cost is that a
run does not notice the loss of an *earlier* run's writes.

## The generator as the bottleneck

The first PostgreSQL runs showed page p99 of seconds at 15,000 pages/s with under 2 server cores in use. All causes were in the client:

- One shared Vert.x pool delivered all results on one event loop, which was at 99% CPU.
- With one pool per loop, 30,000 pages/s still collapsed to 11,000 under ZGC with a growing 8 GiB heap. With G1 and a pre-touched heap,
  20,000 and later 30,000 were served. The suspected cause is first-touch page faults; it was not isolated.
- A profile blamed `Long.toString` for 13% of samples. Formatting digits in place moved the samples to the new method, so that
  attribution was probably wrong.

The warm-up now ramps the rate, and the report includes the generator's CPU and its send delay.

## The generator's CPU

At 25,000 pages/s, read-only, on cores shared with other work, the generator took 75 µs per page: more than the three nodes. One run each.

| Change | Share of the profile | µs per page |
|---|---|---|
| None | Checking 32%, decoding coordinates 7% | 75, with the profiler |
| Hashes of verified documents, and only the last segment decoded | Checking 10%, decoding 3% | 47 |
| The same, and the sender sleeps at least 150 µs | | 47, with the profiler; not kept |

Regeneration cost 22 µs in a real run, twice what it cost alone. A document whose XXH3 hash, combined with its root and key, has already passed is
no longer regenerated. Its revision is still judged on every read. A damaged document escapes with a probability of 2^-60.
About 40% of the remainder is system calls and wake-ups, which fall as each I/O thread gets more requests.
