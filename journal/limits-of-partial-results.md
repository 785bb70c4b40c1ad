# Shallow reads of a split root that get no partial result, or an early one

**Fixed** since by [a work limit in keys](selections.md#a-work-limit-in-keys).

**Found by** an independent tester on real processes, without any fault, on stripes with 300,000 orders that exist only as `orders/N/d`. No case gives a wrong answer.
Each has an expected failure in `ExpensiveReadTest`. [The design of partial results](expensive-reads-time-out.md) has its own file.

## A reply above 2 MiB

A read of one document of 2.5 MB and 99 shallow subrings of 16 stripes gets `UNAVAILABLE`. While the root is written, 6 subrings suffice.

**Cause.** Such a read needs a sequential attempt. After the skip deadline it still sends one request for each remaining subring and stripe, and each runs two slices.
That exceeds the last tenth of the timeout, and the commit pause.

**Not tried.** Ending the remaining subrings with a cursor at their start would also withhold those that are cheap, such as one document. A fix must send the remaining subrings
of a stripe in one request, and keep the memory bound of the attempt.

**Test.** `shallowSubringsBesideALargeDocumentGetCursors`.

## A short timeout

With a read timeout of 200 ms, none of 20 reads of 3 shallow subrings of 8 stripes got a result.

**Cause.** A tenth of that timeout does not cover the last two slices of each stripe and the validation. Hedges probably add to it, because each coordinator repeats the scans.

**Failed attempt.** A margin of 100 ms, at most half of the timeout, for reads across partitions. It passed in the simulator, but on three nodes that shared four cores of a loaded machine
only 3, 5 and 10 of 20 reads got a result. It would also give a cursor to reads that complete today.

**Test.** `shallowReadOfASplitRootWithAShortTimeoutGetsACursor`.

## An equal read with an earlier deadline

A read that shares its round with an older equal read got its partial result after 1.2 s instead of 4.5 s. Its cursors are valid.

**Cause.** `ReadCoordinator` gives a round the earliest deadline of its readers, and sends the result to all of them.

**Not tried.** Moving the readers with time left to the next round discards the progress. Under a steady stream of equal reads, each round would then have a reader close to its deadline,
so no round would be long enough to complete. A fix must answer each reader at its own deadline while the round continues, or give long scans no shared round.

**Test.** `equalReadIsNotSuspendedAtTheDeadlineOfAnEarlierOne`.
