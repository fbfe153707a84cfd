# Writes, checks, splits and backups acted on a partial answer (N3, N6, N7, D2, K1, K2)

**Who found it.** An independent test (model-run), of `2a98fe00`.

**How it showed.** While a source's table was in its first copy, or the source had stopped:
- `DELETE FROM notes WHERE usr NOT IN (SELECT id FROM users)` deleted valid notes, and `INSERT ... SELECT` stored a wrong count (N3).
- `verify` said "right", `diff` found no change, `apply --audit` passed and swapped, and `backup` said nothing (N6).
- A table that was split from it stayed empty (N7).

And `diff` compared two points when the live view was behind a heavy write (D2).

**Cause.** Each consumer asked its own few questions of a snapshot, and a snapshot knew nothing of a source that had stopped.

**Fix.** [One sealed `Standing`](../whole-and-current.md), and the frontier names the stale tables. Writes wait or fail, `verify`, `diff` and audits are undecided,
a split or merge waits or is refused, and a backup names such tables. Queries, subscribers and `FLUSH` warn. A migration's check on real keys calls a view over a first copy undecided.

**Test.** `PartialAnswersIT`, `StandingTest` and `FreshnessTest`.

**Cost.** A write that reads a source's table waits for a moment after a failover or an edit of that source, and fails while the source is down. One that reads a view
in a rebuild now fails, where it stored the old rows with a warning. The frontier and a backup's contents each gain a field, at level 7. Below that level, a stopped source still goes unnoticed.
