# S5: calls that were said never to fail gave NULL

**How it showed.** A `string_agg` of over 16,777,216 characters was NULL in a view. So was `->>` of a `json` string with `\u0000`.

**Cause.** A view has no check for a call that is said never to fail, and lenient evaluation makes a failure NULL. `||`, `concat`, `concat_ws`,
`regexp_replace`, `array_to_string`, `array_cat`, `array_append`, `array_prepend` and `jsonb ||` can pass the limit on size.

**Fix.** `->>` and `#>>` of a `json` are now known to fail, and are checked. The others are marked `grows`: at the limit they stop even lenient
evaluation. A read then fails with `54000`, and a store that computes one is set aside, and built again once the row is mended.
An aggregate's argument [has a check](long-text-in-shared-groups.md) instead.
A check for each `||` was the other way. It would have made most edits of a text formula read every row.

**Tests.** `UnwatchedCallsTest` tries every overload and cast that the planner takes to be safe on extreme values, which found no other.
`FailingRowsTest.aTextThatIsTooLongIsNotTakenForNull`, and `json-with-a-zero-character.sql`.

**Cost.** A check for each `->>` of a `json`, so adding one to a view is a backfill. That check ignores conditions on the time. A backfill computes
both branches of some `CASE`s, so a result that is too large can stop it although its branch is not taken.
