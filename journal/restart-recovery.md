# Restarted replicas and old disks

A node cannot tell whether its disk is current, an old copy, or empty. Textbook Raft trusts the disk: a rolled-back voter can
vote twice in a term, or help to elect a leader that lacks a committed entry. A delayed acknowledgement from before the
restart can also commit an entry that its sender no longer has.

The options were compared by counterexample. Only the chosen one was built.

| Option | Outcome |
|---|---|
| Gossiped log watermarks | Fails when the third replica was away since before the copy was taken. That looks exactly like a power cut. |
| A recovering state, and vectors of incarnation ids in votes and acknowledgements | A quorum must discard the messages of a superseded incarnation. A counter on the disk rolls back with it, and random ids have no order, so nothing says which of two is superseded. |
| **Each start is a new Raft server** | The log orders the incarnations. A seat holds a node and a random token, and admission is an ordinary joint change. |

With the last option a move, the admission of a restarted replica and the demotion of a dead one are one mechanism, and Raft's
own proof covers everything except the loss of a majority of instances. The price is two membership entries per arc and restart.

## When a majority has restarted

`VoteTracker` has two further outcomes. `SURVIVORS` applies when every possible commit included an instance that is still running.
`ALL_NODES` needs every node that may hold a replica.

- We first meant `ALL_NODES` to need only the voters. Counterexample: B is demoted, then promoted, and A and B commit a write.
  A and C are rolled back to the time of the demotion. They take themselves for all voters and elect a leader without the only
  current copy. So demoted members must answer too, which costs availability when a power cut follows the loss of a node.
- The controller must confirm the list of nodes after the votes, not before, because an emptied former owner also votes.
- A recovery must not fill a vacant seat. That would allow commits without the survivors on which a later election relies.
- We guessed that no term had to be stored, given a large random jump of the term in a full recovery. The simulator refuted
  that; see [simulator-bugs.md](simulator-bugs.md).

## Limit

If every replica of an earlier controller set is rolled back together and cut off from all other nodes, nothing can tell it so.
