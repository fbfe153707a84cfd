# H10, W9: one statement could end its node

**How it showed.** A node of 2 GB ran out of heap for a `regexp_replace` with a long replacement, a cast to an array of wide `CHAR`s, nested `quote_ident`,
many stars, a long `ROLLUP`, a drawing with long links, a million keys of a table of 300 columns, or an array parameter of 25 million elements.

**Cause.** Each grew far beyond the text that was counted for it, and was checked only once it was whole, if at all.

**Fix.** Each now counts against the node's memory for queries, or checks its limit, as it grows: `RegularExpression.replace`, `PaddedText`, the
elements of arrays, the dialect's `Functions`, stars, `GroupingParser`, `Sketch`, and `WideRows` for the rows of writes.

**Tests.** `HostileReadersIT.aStatementThatSwellsFailsAndTheNodeLives`, `SketchTest`.

**Cost.** Such statements fail with `53200` or `54000`. The console draws no graph whose links cross over 20,000 layers in all.
