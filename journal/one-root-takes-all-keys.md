# One root took all idempotency keys of its arc

A review of the documents found that 350 keyed writes per second to one root reach the limit of its arc, after which the keyed writes of all its other roots get 429.
The simulator confirmed it for the limit of a node, which is the twin.

Keys do not record their root, so a quota for each root would need a new format. Instead each limit has a reserve of a quarter, and the leader counts only who takes
from that. In 10 minutes a root gets at most a sixteenth of the free reserve. The shortcut that admitted a key whenever another had expired is gone, since
it would hand the reserve to the busiest root over time.

Test: `IdempotencyKeyTest.rootThatExhaustsTheKeysOfItsArcLeavesKeysForOtherRoots`.

Keys can take a quarter more memory. The busy root is still refused, and so are the others if together they exhaust the reserve.
