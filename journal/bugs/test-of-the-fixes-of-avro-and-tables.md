# W3 to W7: a test of the fixes of Avro, merges and unit tests

**Found by** an independent test (model-run) of those fixes, on real nodes. [W1 and W2](compacted-topic-passed-for-whole.md) have their own file, and W5 was withdrawn.

| | How it showed | Cause | State | Test |
|---|---|---|---|---|
| W3 | A field that one old version lacked stopped the source, though the latest has it. A regression | Any pair of schemas could show that it had left | Fixed: not if the latest has it | `AvroRecordsTest.aFieldThatTheLatestSchemaHasAgainHasNotGone` |
| W4 | After an upgrade from 0.6, a removed field became NULL if a still later version existed | Only a record of the latest version is held to it, and 0.6 noted no schemas | **Open,** until a record of the old schema lands | `oneThatNeitherARecordNorTheLatestSchemaHasIsGone` |
| W4 | A producer goes back to an earlier schema, as Shunt's own sink does when its view loses a new column. The column becomes NULL | The registry gives the old id again, and its latest version stays. So the records are those of an old producer in a rolling deployment, which must not stop the source | **Open.** Left to try: stop when an older schema replaces a value that a newer one wrote; have the sink register a version of its own | None |
| W6 | The drop of a table that still has `/* merged with x */` cannot be reverted while `x` lives. A regression | A new table with that comment is now refused, as it would start empty, and a revert's text keeps it | **Open.** We keep the refusal, which ended a loss. A revert should take the comment out | `TableChangesTest.theDropOfATableThatWasOnceMergedIsReverted` |
| W7 | A unit test takes `{30 days}` for an array of `1 month`, and `10:00+05` for a `TIMESTAMP` of 10:00 | Only bare intervals are compared as they are shown | **Open** | None |

For W4 we tried to hold every record to the latest version, and then only the first that is noted. Both times one bad producer's schema stopped the sound records, in the stream or in a fill, as `AvroIT` showed. Left to try: note the subject's versions once at the upgrade.
