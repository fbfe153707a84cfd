# Leaders moved between a backfill's scan and its checkpoint

**Problem.** `RevertIT` once saw a migration read its rows twice, with no fault at that time. A node had returned some seconds before.

**Cause.** Leaders move back in a new generation, just after a checkpoint, unless a backfill was *computing*. None is between its scan and the checkpoint
that holds its result, and an earlier checkpoint could be recorded just then. `LeadersMoveBackTest` redid rows in 11 of 32 cases.

**Fix.** Leaders stay until the journal has every build finished. The price is that a returned node leads nothing until then, even between two stages.
