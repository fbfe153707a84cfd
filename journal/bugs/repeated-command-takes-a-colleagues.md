# M16: `promote` or `cancel`, run again, took a colleague's migration

**How it showed.** Bob's hold was queued behind Ann's. Her second `promote` made his live, and her second `cancel` rolled his back.

**Cause.** Without a number, both took the only unfinished migration, whoever's it was.

**Fix.** They take only the caller's only one, and queued ones count. Otherwise they exit with 3 and ask for a number. The message of exit 5 has the number.

**Test.** `SecondThoughtsIT.promoteAndCancelTakeNoColleaguesMigrationWithoutItsNumber`.

**Cost.** A migration that was applied under another `--author`, or by the cluster, needs its number.
