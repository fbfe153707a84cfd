# S11: two settings were accepted and misread

**How it showed.** `SET TIME ZONE INTERVAL '-8' HOUR` set eight seconds. After `SET DateStyle = 'ISO, YMD'` dates were still read month first.

**Cause.** The interval's field was skipped, and `YMD` was taken for a spelling of `MDY`.

**Fix.** The last field says what a bare number counts, and cuts off what is finer. Days and months are refused, as in PostgreSQL. `YMD` is refused with `0A000`.

**Test.** The script on an interval's field in `like-postgres.sql`, and `ToolStatementsTest`. **Cost.** A client that sets `YMD` now fails.
