# Times as common programs print them were refused (R2)

It came in a report of the owner's.

**How it showed.** `COPY` gave `22007` for git's `Tue Mar 5 09:15:00 2024 +0100`. So did `date`'s `Tue Mar  5 09:15:00 CET 2024`, `3/5/2024, 9:15:00 PM`,
`March 5, 2024 at 9:15 PM` and a web server's `05/Mar/2024:09:15:00 +0100`. PostgreSQL reads them all.

**Cause.** `DateTimeText` wants the year before the time, and only a space or a `T` between them.

**Fix.** Where that reader refuses a literal, a parameter, a field of `COPY` or a source's value, `PrintedTimes` sorts its fields into date, time and zone, and it is read again.
Of 77 forms that we tried, PostgreSQL reads 48, and we now agree on 43. We refuse a day of the year, a Julian day, and two that PostgreSQL misreads, such as `GMT+0100`, which it takes for 100 hours.

**What is left.** A cast of a text column reads only what it did. A row that failed under `b213ac10` is in a view's check, and not in its totals.
A node that can read the text would retract it from totals that never had it. Raising `Semantics.VERSION` would have an old coordinator set all views aside
for the whole rolling upgrade, which is worse than this error. It is best done with the next change that raises that version.

**Test.** `PrintedTimesTest`. Its case of a cast is expected to fail. Its first case now enters through `ValueText.parse`, as `COPY` does.
