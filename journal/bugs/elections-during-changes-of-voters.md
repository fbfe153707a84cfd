# D1, D8: an election during a change of voters

**How it showed.** D1: with only cuts and a short pause, both halves of four nodes had a coordinator, both acknowledged, and a row was lost.
D8: the voter that had been removed never got its vote back.

**Cause.** Ratis 3.3.0 begins a term with an entry that names only the *new* voters, even if the joint entry before it is not committed
(`LeaderStateImpl.StartupLogEntry`). So joint consensus does not outlast an election. Four things followed:

1. We changed several voters in one move, so the old and the new voters could each have a majority.
2. `Floor` took a log's word that a pair was committed, and took half of an even number of voters for enough witnesses. But the old voters
   may have gone on without that entry. Or a leader may have ended a move that the witness only voted for, and never received.
3. That leader keeps its sender to the removed node, and Ratis refuses to make a second one.
4. Ratis votes only for a node that its own log names. If a leader dies while the voter that it added has the longest log, nobody may be able to win.

**Fix.**
1. Voters change one at a time, and `RaftVoter` refuses anything else. Any two majorities then meet, whatever the first entry names. `VoterKeeper`
   takes one step and chooses again: a voter that is behind goes first, and one that is well goes after its successor has come.
2. Witnesses must be a majority of the voters. Half are enough only if a trusted one knows that these voters are committed (`DecidingVoters`), and none is in
   a later term than its last entry. Failing both, every member must be heard. So two of three stays.
3. The leader dismisses such senders. `VoterKeeper` logs why a move failed, and waits up to 8 s before it tries the same again.
4. A voter that has no leader gives such a candidate its vote by the rules that a resting voter already used.

Keeping the joint entry would have mended the first three at once, but Ratis has no hook for it.

**Simulated first.** `RaftModel` now writes the first entry as Ratis does, and has any number of nodes. Runs of 10,000 that lost a committed entry before the fix:

| Nodes, first voters | Any move, sound disks | One at a time, sound disks | One at a time, one old disk, the former `Floor` |
|---|--:|--:|--:|
| 3, 3 | 3 | 0 | 1 |
| 4, 3 | 3 | 0 | 15 |
| 5, 5 | 29 | 0 | 11 |
| 5, 1 | 11 | 0 | 26 |

So moving one at a time was not enough by itself. With more than three nodes, several old disks at once lose entries under the former rule and the new; that was never promised.
The model assumes that a leader of more than three voters drops a crashed follower's acknowledgements before that is back, and that each node knows all members.
[Both are seen to](acknowledgement-outlives-a-restart.md).

**Tests.** `ChangeOfVotersTest`, on Ratis; `FloorSimulationTest`, `FloorTest` and `VoterKeeperTest`. In the cluster's simulation a move takes time, and elections fall into it.

**Cost.** No format changes. A replacement is two moves, and passes through two, four or six voters. While growing from one node to three, both of the first two must be up.
If both of a pair restart, or one does in the middle of an election, *every* other member must answer, where any third node used to do; otherwise it takes `shunt vouch`.
A coordinator of an older release still makes the unsafe moves.
