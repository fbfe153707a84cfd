# Times as common programs print them are refused (R2)

**Open.** It came in a report of the owner's.

**How it shows.** `COPY` gives `22007` for git's `Tue Mar 5 09:15:00 2024 +0100`. So do `date`'s `Tue Mar  5 09:15:00 CET 2024`, `3/5/2024, 9:15:00 PM`,
`March 5, 2024 at 9:15 PM` and a web server's `05/Mar/2024:09:15:00 +0100`. PostgreSQL was seen to read them all. The times of mail and HTTP headers are read.

**Cause.** `DateTimeText` wants the year before the time, and only a space or a `T` between them.

**Why more patterns are not the whole fix.** A view's cast from text uses the same reader. A row that failed under `b213ac10` is in the view's check, and not in its totals.
A node that can read the text would retract it from totals that never had it, and old and new nodes would disagree. So the fix must raise `Semantics.VERSION`,
and no view with stores can then be read until it is built again. It is best made with the next change that raises that version.

**Test.** `PrintedTimesTest`, which is expected to fail.
