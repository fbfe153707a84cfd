# A part of a folder gave a right unasked, and revocations were lost (M1, M2, M5, M6, M9)

Found by an independent test of merging (model-run).

| | Showed | Cause | Fix |
|---|---|---|---|
| M1 | `--select a` opened the old b to a new grantee | Successors of a dropped grant were found by relation | `GrantSelection` finds them by right, and refuses one that gives more |
| M2 | After `--exclude`, a revocation was lost | The drop was sent without its successor, so the base lost a live right | Successors are added after the exclusion |
| M6 | Without a base, `--select` made a revocation a second grant | Only creations are sent | Refused, naming the rights that are only live |
| M5 | A revocation after a colleague's rename was lost | The base has the right only under the old name | `Authorship` follows the right through remembered migrations, and the merge refuses if it would stay |
| M9 | An edit that kept a colleague's words was refused | An old phrase counted even where all of the new ones stayed | It no longer does |

Splitting statements for a selection would refuse less, but the base would hold statements that nobody wrote. We did not try it.

Tests: `SelectedGrantsTest` and `ColleaguesEditTest`. The cost is more refusals; no format changes.

M5's fix needed the cluster to remember the rename, and the grant to have moved in that same migration. `GrantMerge.underPossibleNames` now also goes by the three texts alone: if a revoked right is not live and its relation
has changed since the base, the same right on any relation that the base lacks is refused. Taking all new relations would refuse everybody who pulls a colleague's drop while a third person adds a view, so a folder
that has the change is asked only about its own new ones. `ColleaguesEditTest.norOneAfterARenameThatIsForgotten` shows it.

That at first refused a folder which had pulled a drop and an unrelated view, and lacked only a later grant on that, as an independent test (model-run) found (F3). The texts now decide only if the migration that took the right away
is forgotten, so only then can such a folder be refused. `norOnOneThatTheHistoryShowsToBeUnrelated` shows it.
