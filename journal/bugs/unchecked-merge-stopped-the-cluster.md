# A missing semicolon stopped every node for good (U1)

**Found by** an independent test of the command line in a team's use (model-run).

**How it showed.** A file ended in `COMMENT ON` without a semicolon, and a colleague's swap appended a view to it. The live text no longer parsed. The next swap halted all nodes, and again at each start.

**Cause.** The state machine merged and parsed text that nobody had checked, after the step was durable, and any exception there was fatal.

**Fix.**
- `Swaps` merges and binds before it appends, one swap at a time. From level 5 the step carries the merged files and the version that they were checked against, so voters parse nothing. No other step parses SQL.
  A plan's entry is also decoded before it is appended, since a voter that cannot read an entry must still stop: it may only be too old.
- A step that throws is void. The ledger goes back to a `Savepoint` and applies the entries since again, so this holds for any step, also for state that is added later. An `Error` still stops the node.
  Each voter logs it. The migration is refused or rolled back with that text, and of a batch of writes only the guilty one fails.
- A swap without text still joins byte for byte as `b213ac10` did. Mending it there would give a voter that replays another ledger than one that has a snapshot.
  So the coordinator mends such text with a step of its own, once the level is 5.

**Not chosen.** Trying each step on a copy first: steps are pipelined, so the copy is not the state that the step meets. Saving before each step: that copies up to 65,536 recent writes' keys.

**Tests.** `MergedSwapTest`, `FailingStepsTest`.

**Cost.** Level 5: `Swap.text`, `MendText`. A swap beside another migration waits for a bind. The ledger's lists are copied every 256 entries.
At level 4 the migration whose join would not parse is refused, and must be applied again.
