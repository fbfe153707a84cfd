# Printed times were refused, and a time of day was taken for a zone (R2, V2-1)

Each was **found by** an independent test (model-run). `b213ac10` has V2-1 too.

**How it showed.** `COPY` gave `22007` for git's `Tue Mar 5 09:15:00 2024 +0100`, and for the times of `date`, browsers and web servers. PostgreSQL reads them all.
`2024-03-05T14` and `20240305-1430` were stored as midnight.

**Cause.** `DateTimeText` wants the year before the time, and only a space or a `T` between them. It let a zone follow the date directly, and `t14` is a zone in POSIX's form.

**Fix.** Where the usual forms do not fit, `PrintedTimes` sorts the fields into date, time and zone, and they are read again. Those two ends are read as times. `2024-03-05-05:00` could be either, and is refused.
Of 78 forms that we tried, PostgreSQL reads 49, and we agree on 44. We refuse a day of the year, a Julian day, and two that PostgreSQL misreads, such as `GMT+0100`, which it takes for 100 hours.

**Test.** `PrintedTimesTest`. **Cost.** Views that cast a text to a date or time are [built again](../mending-a-function.md) at the upgrade. Times that were stored wrongly stay so.
