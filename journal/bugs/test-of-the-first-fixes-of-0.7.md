# V1 to V5: a test of the fixes of partial answers, expiry and upgrades

**Found by** an independent test (model-run) of those fixes, on real nodes.

| | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| V1 | Under a held upgrade from 0.6, `/* split from the old system */` was accepted. Back on 0.6, the graph was [locked](prose-locked-the-graph.md) | That fix made such prose valid at every level | At level 6, a new comment of that kind must name a live table | `RollingUpgradeIT.suchProseIsNotPlanted...` |
| V2 | Under a held upgrade, a write still acts on a stopped source's table | Nodes are told of stale tables only from level 7 on | Until then, a write, a backup, `verify` and `diff` ask the status (`StaleSources`), which costs each a call. **A query, and so an audit, is still not warned** | `RollingUpgradeIT.noWriteActsOnAStoppedSourceWhileAnUpgradeIsHeld`, which fails without it |
| V3 | A held split was promoted after its source had stopped, and the new table lacked a row for good | It was judged only at admission | It is judged again at the swap | `PartialAnswersIT.aHeldSplitStaysHeldOnceItsSourceHasStopped` |
| V4 | An open `DELETE` of more rows than a batch stopped its table's expiry | Each batch began at the same locked rows | [Mended with the first fix](open-delete-stops-expiry.md) | There |
| V5 | `/* split from users table */` went live empty, where 0.6 had refused it | As V1 | A new comment that would have moved values but for a slip is refused | `MissingTablesTest` |
