# M3: a queued change dropped a column that no plan had shown

**How it showed.** A change with `--allow-data-loss` was queued. A colleague's new column went live and was written to, and then the queued change dropped it.

**Cause.** The flag covered whatever the second planning found to drop.

**Fix.** `UnseenLosses`: at its turn a change may lose data of a table only if that has the store that its first plan read, and the
text that its edit started from. Both are in the queue's entry already, so this holds under `--yes` and at feature level 1 too.

**Test.** `SecondThoughtsIT.aQueuedChangeDropsNoColumnThatCameWhileItWaited`.

**Cost.** It is stricter than comparing columns. A queued drop is refused after any other edit of that table, or if `--overwrite`
started from an older text. Applying again then shows the plan as it is.
