# Serving on two nodes of three

*[The same now holds for three of five](three-of-five.md).*

**Problem.** A voter that restarts [may have an old disk](suspect-starts.md), so of three it had to hear from both others. With one dead,
restarting a second stopped the cluster for good, `status` included. That entry says that there is no safe way round. There is, if the cluster
acts *before* the restart.

| Option | |
|---|---|
| A mark on the disk at a clean stop | An old copy has the mark too |
| The leader's word | It may have been deposed by the vote that was forgotten. Simulated below |
| A lease, during which a voter promises to follow no other | Makes safety depend on clocks, and is more protocol of our own |
| Take the dead node's vote away, by Ratis's own change of voters | Chosen. Every decision then needs both that are left, so each knows all that the other promised |

## Simulated first
`RaftModel` runs Raft with joint consensus on three nodes, through crashes, partitions, wiped disks and old ones, while the leader changes
between three voters and two at will. It calls the real `Floor`. A run fails if a leader lacks a committed entry that some disk still holds.

| Rule | Failed of 50,000, one old disk at a time | Failed of 20,000, any number |
|---|--:|--:|
| Always both others, as before | 0 | 0 |
| The leader's word | 119 | 18 |
| The pair counts before it is committed | 1,011 | 701 |
| The pair counts if the node's own disk names it | 22 | 2 |
| The pair counts if the newest log names it | 0 | **263** |
| The same, if the witness has not restarted too: chosen | 0 | 0 |

The fifth rule was the plan. It is safe under the assumption that we document, one old disk at a time, but it is weaker than what we had: two disks
that both go back to the time of the pair confirm each other, while the third node holds later writes. So a pair that restarts together waits.

**Wrong guess.** The first model failed the old rule too, in 24 runs of 50,000 with any number of old disks. It let a disk be put back to a copy
from a history that had itself been undone. No rule survives that, and the model no longer does it. The first column is from before that change.

**What the model missed.** Ratis refuses its vote to a node that its own log does not name. Two disks from the time of the pair therefore
never elected the third node, though it was back. `TwoOfThreeTest` found that, and such a node now votes without Ratis.

It also missed that Ratis ends a move at an election, committed or not. [The rule is stricter since](bugs/elections-during-changes-of-voters.md).

## When the vote goes
With two voters, the third cannot stand in for either. For a node whose process has ended that costs next to nothing, as it would have to hear from both
anyway, so it loses its vote after 2 s. A node that is only silent may be behind a partition that next moves to another node, so it keeps its vote for 20 s.
Five voters are not reduced: with one dead, the other three are enough.

With one node dead for 10 s, restarting another paused writes for 6.3 s on a busy machine, most of it the start of the JVM. Before, they resumed only when the dead node did.

## Vouching
What is left needs a person, and `shunt vouch` gives the survivors a floor from their own logs. It is a message to running processes. A flag would stay in
a service file, and a file would come back with an old disk. Logging in needs the users, which only a coordinator knew, so each node now saves them.

**Not covered.** If the operator is wrong, a survivor's replicas can be ahead of its log. That went unnoticed at first: see [the fix](bugs/replicas-ahead-of-the-log.md).
