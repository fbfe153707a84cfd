# Cursors over system tables ended a node (R3-5)

**Who found it.** An independent test of limits (model-run). 316 open cursors over `information_schema.columns`, for 240 tables, filled the heap of a node of 1 GB.

**Cause.** A statement keeps the rows of each system relation that it reads, and they counted in no share.

**Fix.** They count as a query's memory until the statement's rows are closed. **Cost:** of twenty such queries at once on that node, ten get `53200`.

**Test.** `SystemRowsTest`, which fails without the fix.
