# Declarations from before the history could still vanish (G1 to G4)

**Found by** an independent test of [the fix](declarations-outside-the-journal.md) (model-run).

| | How it showed | Cause | Fix |
|---|---|---|---|
| G1 | A fresh checkout removed a source that had come by an upgrade or a restore | An unknown author counted as oneself | Removing it, or one of its tables, needs `--overwrite` |
| G3 | A base of `b213ac10` undid a colleague's edit | The same | With such a base, any replacement of it does |
| G2 | After the new `plan`, the old `apply` removed a colleague's source | The base lost its old fingerprint | It keeps that |
| G4 | After a saved plan on such a base, deleting a source did nothing | The base took the plan's edits for all there was | It takes none |

A folder without a base may still change another setting of such a declaration, as it may edit a view whose author is forgotten. That is how a restored source gets its new address.

**Tests.** `DeclarationMergeTest`, `DeclarationsIT`. **Cost.** One `--overwrite` in those cases.
