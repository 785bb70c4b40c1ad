# The attempts of one large transaction refused each other

## The bug

`MaximumLoadIT` failed in the CI: its eighth write, 1,000 patches over about 70 partitions, was still `OVERLOADED` after 120 s, with no fault and no other large writer.
The same log had 3,591 ordinary writes with an unknown outcome, and took 61 s to the first index. The harness gives these figures on two contended cores, so the [CI starved it](ci-scheduling.md).

Our first guess was a leaked reservation. There was none, and a profile was flat: a third of the CPU time is the JIT compiler, and the rest is spread over the ordinary load.
A trace of each part then showed that starvation only starts a cycle, which the product sustains. On three cores, one call after another was refused for 34 s, although each needs under 3 s.

| Cause | Fix |
|---|---|
| Small patches of large documents first arrive on the connection for small requests. The decider prepared all other parts, then found its own document large, and redirected the client. The second attempt met the intents of the first. | A decider that has votes does not redirect. |
| A small prepare was refused at once if the memory for intents was full. The other parts of its attempt still stored theirs, which refused the next attempt. | It waits, as a large one does, unless its arc has 64 rows, which indicates an overload. |
| Only a part of 1 MiB asked whether its attempt had ended. The 70 parts of a wide attempt all went on, and filled that memory. | Each part of a wide transaction that needs a worker thread asks. |
| After a split of one part, a request that was 1 s old went back to its client. Its second upload and validation took 3.5 s. | It restarts at its decider for a further 250 ns per byte. |

## Results

Runs of the harness with the options of `MaximumLoadIT`, on cores of their own on a busy machine. Some builds had the trace.

| | Before | After |
|---|---|---|
| Two cores: runs that passed | 0 of 1 | 2 of 3 |
| Two cores: four small patches of large documents | 21 s | 2.2 and 4.7 s |
| Two cores: 1,000 patches | Over 120 s | 7 and 30 s |
| Three cores: runs that passed | 2 of 2 | Not run |

The cost is ten queries per second for each waiting part of a wide transaction, and a refusal after 1 s instead of at once for a small part beside large intents.

## Open

The run that still failed missed the 120 s for four patches of 4 MiB, of which one attempt took about 10 s there. Its trace shows further repeated work:

- A prepare that a follower relays is sent again as soon as a query names the leader, and again after the 4 s of a call between nodes. Some arrived four times.
- A finish has 2 s whatever the size of its intent. The client then gets `OUTCOME_UNKNOWN`, and uploads the request again.
- The decider evaluates its own part only after the votes.

The feed's consumer of that run also fell behind its retention.

## Tests

Each fix has a case in `LargePrepareTest` that fails without it.
