# A failed transaction named an operation that no serial order fails at

## The bug

A reading had noted that a failed part holds no lock. An independent tester then showed it without any fault: one writer creates and deletes two documents of different roots together, and another sends
an increment of the first, if it exists, and a patch of the second. That must succeed or fail at index 0, but 5 of 290 and 34 of 1,006 calls got `NOT_FOUND` at index 1.
The second part had failed, the writer had created both, and the decider had then evaluated the increment.

## Options

| Option | Outcome |
|---|---|
| Evaluate the failed part again after the decider | Rejected. A document that is absent at both times can have existed between them. |
| Repeat the request with locks only after a failure | Rejected. It doubles the cost of a failure, and needs a second kind of prepare. |
| **A failed part stores an intent without changes** | Chosen. Its locks are shared. |

A repeated prepare that finds an intent without changes evaluates again, since that intent does not say how it voted.

## The first version made a sold-out item 44 times slower

We assumed that shared locks keep failures from waiting for each other. But a part requests its exclusive locks before it knows that it will fail. A second tester measured the result on carts with two items,
of which the one that is not the decider is sold out. A part that finds a shared holder is now evaluated under shared locks first, and again under its own if it succeeds.

| Failed checkouts per second, one run each on two cores of a busy machine | Without locks | First version | Now |
|---|---|---|---|
| 32 clients, one item | 1,196 | 62 | 1,147 |
| 256 clients, one item | 2,603 | 59, and refusals | 2,287 |
| 256 clients, an item each | 1,947 | 1,597 | 1,882 |

A failed part now costs a second entry, its abort, and writers of its documents wait for one round trip.

## Tests

`TransactionLockTest.failureOfAnotherPartHoldsUntilTheDeciderHasEvaluatedTheEarlierOperations` fails without the fix. `repeatedPrepareOfAFailedPartFailsAgain` guards the repetition, and `failuresOnOneDocumentDoNotWaitForEachOther` the rate.
