# A lost zone, and then a restart

**Problem.** Six nodes in three zones have voters 2, 2 and 1. A zone with two died, and service went on. Ten seconds later another voter restarted with its
disk intact, and no write was taken in the 75 s that were watched, though three voters and two replicas of every shard were up. A voter that restarts
[must hear from three of the four others](suspect-starts.md), and a dead one of five kept its vote for 60 s, as long as its replicas.

**Wrong guess.** [We had reasoned](two-of-three.md) that five voters need no hurry, since with one dead the others are enough. But a zone takes two.

| Option | Six nodes | Five nodes |
|---|---|---|
| Wait 60 s, as before | No write until the zone was back | No node can take a vote, so the window never closes (by the rule; not run) |
| Replace a dead voter after 2 s, or 20 s of silence, as one of three | Writes went on after 0.3 s | No change |
| Also take the vote of one of the two dead, if none can be replaced: chosen | The same | Writes went on after 5.0 s, the time of the restart |
| Reduce five to the three that live | Not built. Two of them share a zone, which could then acknowledge a write alone | |
| Log a token at a clean stop, so that a disk can prove itself current | Not built. It changes the rule on old disks, and does nothing for a crash | |

Single runs of real processes on a busy machine. With four voters a majority is still three, so a write is on as many disks as before, and two witnesses
are half of the voters. `Floor` already allows that, on the same terms as for a pair, because every replacement passes through four voters. It is unchanged,
and `FloorSimulationTest` covers five members whose voters change at will.

**Cost.** A voter that is down for over 2 s, as in any rolling restart, is replaced if there is a spare node: two changes of voters, and the ledger sent to the successor.

**Not covered.** A restart within those 2 s, or 20 s if the zone has only gone silent, still waits for one of the dead or for a vouch.

**Tests.** `LostZoneTest` kills two of five in the simulation, and asks the real `Floor` whether each survivor could restart. `ThreeOfFiveTest` restarts the three on Ratis,
from old and empty disks too.
