# T7: rows expired up to an hour early when summer time ended

**Found by** an independent test (model-run).

**How it showed.** In the second 01:05 of a night in New York, a `TIMESTAMP` that was seconds old expired under a period of 10 minutes, and new rows were refused.

**Cause.** The cutoff was cast to local time. The manual casts the row to an instant, which is the later of two. The same held in spring for a time that the clocks skip. And `1 day` passed for no shorter than `24 hours`.

**Fix.** `Zone.firstLocalFrom` gives the earliest local time that is not yet due. Trading days for hours needs `--allow-data-loss` unless there is room for the zone's yearly shift.

**Test.** `ExpiryTest`, which compares the cutoff with a search of all minutes, around the changes of five zones.

**Cost.** The rows of the hour after the change in spring go up to an hour late.
