# C2: the comparison never found some rows that had changed behind the log

**Found by** an independent test of clients and connectors (model-run), at `19af1615`. Each time the source stayed `streaming`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Without a key, each rejected insertion excused a lost deletion, and 500 of them any lost update | Only the number of rejects was known, up to 500 | `StaleRows` counts the extra rows and the lacking rows that they can have caused, without a limit | `DebeziumMySqlIT.aRejectedChangeThereExcusesOnlyWhatItCanHaveCaused` |
| Beside MySQL writers that took over 1 s, no difference was ever proved | The second reading took shared locks, timed out, and gave up in silence | It takes none: it reads uncommitted rows, and then committed ones, and both must differ. Rounds that do not finish for another reason show in the status | `anOpenTransactionHidesNoDifference` |
| In MySQL's JSON, 123456789012345678 equalled the next integer | Up to 18 digits, an integer might have been the spelling of a double | It is taken for one only if it has all of a double's digits, or the fewest | `DebeziumTypesIT` |

Two needless stops went with these, and `DebeziumTypesIT` shows both: a huge or tiny double in MySQL's JSON, and a `NUMERIC` NaN or infinity in a `TEXT`.

**Cost.** One more reading of MySQL where a row differs. The origin's writers no longer wait for a comparison.

**What it cannot tell.** Without a key, a row that was rejected both as it came and as it went still excuses one extra and one lacking row. So does each reject of an earlier release.
An integer in JSON that is the one spelling of a double equals the other.
