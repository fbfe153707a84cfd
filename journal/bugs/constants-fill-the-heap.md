# One query's constants ended the node (S4)

**Found by** an independent test of clients (model-run).

**How it showed.** A user without any right sent `IN (rpad('1', 15000, '€'), ...)` with 25,000 items, or prepared 114 short statements of `1e20000, ...`. The node
ran out of memory.

**Cause.** A statement was charged for its text, but kept what that text stands for. Texts under 16 Ki characters were never counted, however many.

**Fix.** A query's rewrites and the evaluator keep a computed constant only if it is no larger than its arguments (`Expressions.outgrows`), so what they keep
is bounded by the text that was charged. What the binder must compute, a long number or a padded `CHAR`, is weighed and charged to the statement
(`StatementSize`). The arguments of one call are counted together. Our first try left the evaluator out, and the test still ended the node.

**Test.** `LargeInputIT`: three of its inputs, alone and with the others, on a node of 640m.

**Cost.** A constant such as `repeat('-', 1000)` is computed for each row, and finds no row by key.
