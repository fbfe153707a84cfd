# A long pattern of `to_char` ended a node (R3-11)

**Found by** an independent test of limits (model-run).

**How it showed.** `to_char(now(), repeat('D ', 4000000))` filled the heap of a node of 1 GB.

**Cause.** Each character became an object or more, and only the text was counted. The patterns of `to_date`, `to_timestamp` and `LIKE` were not counted either.

**Fix.** They reserve their room before they are parsed, and fail with `53200` without it.

**Cost.** On a node of 1 GB, a query's pattern can have about 750,000 characters for a date, and 5 million for `LIKE`.

**Test.** `LongPatternsTest`.
