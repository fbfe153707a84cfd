# V11: an apply that only set the time zone was forgotten

**How it showed.** It said "No changes", and a view that was added to an export went by UTC.

**Cause.** A plan that lists no table makes no version.

**Fix.** If nothing else changes and the zone's statement does, the plan has the line `time zone`, of the class `metadata`.

**Test.** `SecondThoughtsIT.aTimeZoneIsKeptThoughNoViewDependsOnItYet`.

**Cost.** In that one case, `tables` in a plan's JSON has an entry that is no table.
