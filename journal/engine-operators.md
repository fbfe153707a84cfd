# Operators: updates stay pairs, joins keep no state, extremes are mostly inline

**Problem.** Larkspur turns 30,000 writes into over a million operator rows (write-amplification.md), and most of
those are updates of a few columns in a wide row. The work of an epoch must follow these changes and not the tables.

The first three choices were reasoned, and their alternatives were not built.

**An update is one change of two rows**, with a mask of the columns that differ, and not a delete and an insert. An input
or join side skips it with one AND, and a group whose key is the same evaluates only the accumulators that it touches.
An index has to split the pair to store it, and pairs neighbours again afterwards; any pairing within a key is right.

**A join of changes** treats each side as its changes plus its untouched rows. Two changes join old with old and new
with new. The textbook form, ΔL⋈R + L⋈ΔR − ΔL⋈ΔR on the new state, gives the same sum. But where two aggregates that both
changed are joined one to one, which Larkspur does all the time, it makes eight rows of which six cancel, and loses the
pair. Untouched rows are read lazily, so a semi join reads one partner and a hot key is not read for its own change.

**MIN and MAX** keep their twelve most extreme values in the group's record, and the rest in an overflow space. A plain
multiset costs a get and a put for every row; `lane_daily` has about nine rows a group at 20M rows, so most groups never
overflow. Twelve was not tuned. At 100M rows they do, so the overflow is now [packed](spooled-fills.md).

**Measured** with all engines in one JVM over real storage (5 nodes, 30 shards, no sockets), on a machine that was busy
with other work. So these are CPU times of the compute threads, and compared variants ran side by side.

| An epoch of 30,000 changes | CPU | Entries read | Entries written |
|---|--:|--:|--:|
| 2M base rows | 2.2 s | 1.37M | 0.85M |
| 20M base rows | 2.5 s | 1.39M | 0.87M |

That is about five cores at 60,000 changes a second, whatever the size. The profile is flat: no method has 5% by itself.

**Tried and removed: a cache of join probes.** Scans of join buckets were 16% of the profile, and two small indexes of
lanes took 84,000 reads an epoch, so a cache of the keys with at most one row looked worth a tenth. It gave 2% (2.06 and
2.09 s without, 2.02 and 2.03 s with), too little for more state that can go stale.

**Tests.** Random dataflows are migrated under writes, cancels and crashes, and compared with a plain evaluation after
every epoch. They passed at the first try, so thirteen bugs were put in on purpose. Six got past the random test and one
past every test: negative counts reaching a reader. Denser data and one more directed test now catch all thirteen, four
of them only by directed tests.

**Known costs.** A ranking without a limit reads a whole partition for any change in it. A join with no key lives on one
shard.
