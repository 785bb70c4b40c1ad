# A child that was created again forgot its parent's loss

Found by reading the code, and reproduced in the simulator.

A parent with an unbounded log loss can apply a split for the second time, and the child inherits that loss. If the child reached the store but its creation record did
not reach the log, the next start derived the loss from the damaged records. Once a checkpoint had deleted those, the child voted as if its log were whole.

`Recovery` now derives it from the last listing of replicas, which every checkpoint writes, and [the records after it](child-inherits-ended-loss.md). The mark of an old copy had the same gap, and is derived in the same way.

Test: `LogLossTest.childThatIsCreatedAgainKeepsTheUnboundedLossOfItsParent(true)`. Cost: a replica that crashes at its creation while another one on its node has such a loss reports one too.
