# P40, P58: a hold changed the live sources

**Found by** a tester of the operator's tools.

**How it showed.** A held folder dropped a table and its source. The source went at once, and `cancel` did not bring it back, so the live views stood still and were called fresh.
A held folder that added a table to a source stopped that source, as the live graph had no such table.

**Cause.** `apply` declared the sources whenever it was about to exit with 0, which a hold does too.

**Fix.** It declares them only once the migration is live. `promote` has no folder, and the journal no place for sources, so a hold that would change one is refused before it begins.

**Test.** `SecondThoughtsIT.aHoldChangesNoSource`.

**Cost.** A held change that needs other sources takes a second `apply`, after the promotion.
