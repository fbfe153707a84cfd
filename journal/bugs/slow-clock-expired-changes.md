# N-R2: one slow clock of three expired a changelog early

**Found by** an independent test of the fixes of storage and clocks (model-run).

**How it showed.** One clock was 70 s behind, and the cluster idle. After two failovers, a position that was 12 s old in a changelog of 70 s got `72000`.

**Cause.** A change's age was a difference of two times of day. With one node down, the slow clock was the nearer of two to the last logged time, so changes were stamped in the past.
The guard against the jump that followed was only in that coordinator's memory.

**Fix.** No time of day takes part any more. A stamp says how long its generation has run, by the monotonic clock, and each changelog sums that over the generations, in its checkpointed state.
A generation begins after every stamp that it inherits, so the sum never exceeds the true time. The guard is deleted. To log it would not have helped where all clocks are wrong at a start.

**Tests.** `ShardChangelogTest.changesAgeByTheTimeThatGenerationsHaveRunWhateverTheWallClocksSay` and `changesFromBeforeLevelFiveAreKeptForOneMorePeriod`.

**Cost.** Changes are kept longer: by each outage, by up to a minute for each failover of an idle cluster, and once by a whole period when the cluster reaches feature level 5.
At level 4 they still age by the coordinator's time of day.
