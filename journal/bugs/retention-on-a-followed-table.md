# T2, T11: a table that follows PostgreSQL got a retention

**Found by** an independent test (model-run).

**How it showed.** A folder without `shunt.toml`, or a hold that was promoted, gave it one. An update of an old row at the origin then deleted it here. A source that was removed while rows expired went on over the gap.

**Cause.** Only the command line asked for the check, which read the text of the definitions, and knew only the declared sources. Expiry itself deleted nothing, but moved the frontier.

**Fix.** The coordinator asks `ExpiringTables` when it plans and again before the swap, with the bound tables and the sources as they will be. A removed source counts while it has a position for the table's store. The check of the text is deleted.
A table that 0.6 has let in holds up no other change. It has no frontier, also in a restored cluster, so its source writes every row. If it has totals, the frontier stays where it is, and older rows are rejected.

**Test.** `ExpiringOriginIT`. The tables that 0.6 has let in have none.

**Cost.** A source must be removed and then forgotten with `reset-source` before its table gets a retention. The refusal exits with 3, like others of a plan.
