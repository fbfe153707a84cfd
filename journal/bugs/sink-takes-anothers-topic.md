# A new sink wiped another's topic (C1, C8)

**Found by** an independent test of sinks (model-run).

**How it showed.** A sink that was declared on a topic which another sink had written, of this cluster or any other, sent a tombstone for each of its keys.
Both said `streaming`. A new sink also added its rows to a topic of records without keys.

**Cause.** Any note in the group `shunt-sink-TOPIC` counted as proof of ownership, and so did any reset, for ever. The guard never saw records without keys.

**Fix.** The note has a claim: the graph's id, the sink's name, the topic's id and when it was taken. `Ownership` stops a sink at another's note, and at any record if there
is no note. It looks before it fences, so the owner is not disturbed. A reset is good for one takeover, and only of a claim that is older, so two sinks cannot take a topic in turns.
A note of `b213ac10` has no claim, but its form is a hash that includes the graph's id. Such a sink goes on at its mark, and adds the claim at once.

**Not chosen.** A restore could carry the claim along. Then a copy that is restored for a trial would overwrite the topic of the cluster that is still running.
The ledger could record that a reset has been used. That needs level 5, so a new coordinator honours a reset of the last five minutes instead.

**Tests.** `SinkTopicIT`, `OwnershipTest`.

**Cost.** After a restore each sink needs `reset-sink`. So does one whose last note is of `b213ac10` and of other columns than its view has now.
