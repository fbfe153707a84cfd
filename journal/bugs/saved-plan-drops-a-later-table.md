# P45: a saved plan dropped a later table with the same text

**Found by** a tester of the operator's tools.

**How it showed.** Ann's folder has a base, and she saves a plan that drops `staging`. Bob renames that table, creates a new `staging` with the same text, and loads it.
`apply drop.plan` then dropped Bob's table without asking. So did a second run of a plan that had been applied, once somebody had created the table again.

**Cause.** With a base, a plan may run on a later version if nobody has edited the same definitions. That was judged by their texts alone.
[The queue](queued-plan-drops-unseen-data.md) and [`revert`](revert-ignores-later-edits.md) had had the same fault.

**Fix.** `LaterEdits`: a plan that was saved, or shown and confirmed, is refused if a migration that went live since has created, altered or dropped one of its names.
Those migrations are counted by versions, as one may have begun before the plan was made. A plan with nothing left to do still gives "No changes".
The fix's tester found that it missed the former name of a table that the plan renames. The names of the request's edits now count too.

**Tests.** `aSavedPlanRenamesNoLaterTableWithTheSameText`, `SecondThoughtsIT.aSavedPlanDropsNoLaterTableWithTheSameText` and `aSavedPlanSeesThatItsTableWasRenamedAndReplaced`.

**Cost.** Some harmless plans must be made again: one that is older than the history's 200 migrations, one whose view was only rebuilt meanwhile,
and, after a rebuild was rolled back, one that edits what the migration just before it had edited.
