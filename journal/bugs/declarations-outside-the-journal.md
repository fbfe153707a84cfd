# Sources vanished or never came, while their views said `fresh` (U4, A7, A6, U12, U11, C7, U13)

**Found by** independent tests of a team's use, of histories under faults and of sinks (model-run).

| | How it showed |
|---|---|
| U4 | An export with a `shunt.toml` of only a window removed a colleague's sources |
| A7 | A slow `apply` removed a source that was added meanwhile |
| A6 | So did a node that woke from a pause with an old request |
| U12 | After Ctrl-C, the migration went live without its source |
| U11 | `--base` passed over sinks |
| C7, U13 | `promote` dropped the view of a sink that was declared during the hold |

**Cause.** The client replaced the whole list after the swap, outside the journal.

**Fix.** [Each declaration is a part of the migration](../declarations-in-migrations.md). A hold that `b213ac10` left beside such a sink is not promoted.

**Test.** `DeclarationsIT`.

**Cost.** Level 5 adds to `PlanRequest`, `Migration` and `Step.Swap`. This release changes no declaration during a rolling upgrade, and the earlier command line none after it.
A change of declarations alone now makes a version, which frees the state that was retained for a revert. A folder with a `shunt.toml` costs each `apply` one call.
