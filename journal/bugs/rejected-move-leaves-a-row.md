# N-C9: a rejected update of a key left the old row for good

**Found by** an independent test of clients and connectors (model-run), at `b213ac10`.

**How it showed.** `UPDATE t SET id = 2, s = 'too long'` went to the rejects. Row 1 stayed, even after the origin had deleted all rows. An update that mended an unreadable key was rejected too.

**Cause.** `Changes.update` took or rejected an update as a whole.

**Fix.** Its two halves count by themselves, as they do through Debezium: the row leaves its old key if that is readable, and gets the new one if it fits.

**Test.** `RejectedMoveTest`.

**Cost.** None.
