# Noticing a ledger that has gone its own way

**Problem.** Raft keeps the logs equal, and nothing compared what the voters made of them. [One such case](bugs/level-2-changed.md) lost a migration and its table, when the odd node came to lead.

**What is hashed.**

| Option | |
|---|---|
| A running hash of each entry's verdict | It is on the write path, must be stored, and misses a wrong state until that changes a verdict |
| The snapshot's bytes | Sets and maps keep their order in them, and that of `Set.of`, or of a hash map of enums, differs between processes. The simulation, in one process, would never show it |
| The snapshot's records, with sets and maps summed (`ContentHash`) | Chosen. The log's thread only captures the state, as for a snapshot, and a background thread hashes it |

**Who is right.** With the leader's digest in the log, a wrong leader would condemn all the others. So the log has only a mark, every 10 s if anything was applied, and each voter asks the others for their
digest at it. A voter acts only if a majority of the voters shares another one. Two voters, or three that all differ, only log the error.

**The repair** reuses what a wrong vouch needed: the log and the snapshots move to `log/damaged`, and the node catches up as an empty disk, which is known to be safe for votes.
That alone is not enough. A leader with its whole log would send that, and the same bug would lead to the same ledger. So a voter that hears of a difference writes a snapshot before it answers,
and a leader sends its snapshot to any follower that has nothing.

**Cost.** One entry of 13 bytes and two calls for each voter every 10 s, and none while the cluster is idle. On three nodes under `shunt bench --rows 20000 --rate 200 --changes 4`, with Larkspur's graph, hashing took 0.21 to 0.25 s of processor time on each node in two minutes,
and no digest differed. It was not measured with a full backlog, whose rows go through CRC32C once.

**What is left.** A wrong leader acts for up to 10 s before it is found, and what it told clients stays told. A sole voter has nobody to compare with. A bug that all voters share is not seen.

**Tests.** `LedgerAuditTest` has a follower and a leader that misread one entry each time that they apply it. A false alarm would be the worse fault, so every simulation compares each node's digest,
mostly after a restore from a snapshot, with that of a ledger which was never restored.

## A sole voter's commit mark
A missing or damaged `log/committed` said nothing, so with a lost end of the log as a second fault, a sole voter lost acknowledged writes in silence. It now counts as damage.
For that the file must always be there: it is written before `intact`, and is overwritten where it used to be deleted. A voter of several still does without it, as its witnesses know its floor.

## Users after a vouch
We meant to name just the users that a vouch brings back. But a drop is lost only if no survivor's log has it, so in general nobody who is left knows of it. `vouch` names them all.
