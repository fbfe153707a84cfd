# A seed's times became text (X5)

**Found by** an independent test of `f18330ba` (model-run). `2026-04-07 9:05:00` made its column `TEXT`, so `max` gave 9:05 and not 10:30. `0000-00-00` made it `DATE`, and the migration was rolled back.

**Cause.** The type was guessed by a pattern alone. **Fix.** A wider pattern only keeps out words such as `epoch`; the SQL layer's own reader of times then decides. The values stay as they were written, so a seed that
was typed rightly before has the same SQL. A time with an offset goes through `timestamptz`, as it does when dbt inserts it into a `timestamp` column.

We compared 23 columns with the reader of seeds in dbt-common. All that it takes for dates or times have those types here.

**Not chosen:** to be exactly as dbt, which leaves `2026-04-07 09:05` and days among timestamps as text. Spreadsheets save times without seconds, the manual has promised a timestamp for them, and as text they
would have the very bug that this mends. The manual lists the difference.

**Tests.** Three in `DbtProjectTest`, seen to fail before.
