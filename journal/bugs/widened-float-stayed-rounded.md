# T8, C3, B3: a source's float that was widened kept its rounded values

**Found by** an independent test (model-run).

**How it showed.** After `REAL` to `DOUBLE PRECISION`, old rows had 1234567.875 for 1234567.891, and new ones were exact. `'01234'` came back from `INT` as `'1234'`.

**Cause.** A column was read again only if the source had noted that it rounded, which it did for no float, or if it became text, unless it was an integer.

**Fix.** [Any edit that is not proven](../edits-of-a-followed-table.md) has the column read again.

**Tests.** `SourceTableChangesIT.aFloatThatIsWidenedGetsItsDigitsBack`, `EditedTopicIT.aTextThatWasAnIntegerForAWhileGetsItsZerosBack`.

**Cost.** A reading of the table beside the stream, or a refusal if the topic is too short.
