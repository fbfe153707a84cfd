# `ON CONFLICT` overwrote and dropped rows of a table without a key (S6)

**Found by** an independent test of clients (model-run).

**How it showed.** `ON CONFLICT DO NOTHING` with an existing `shunt_row_id` replaced that row. With the id as its target it kept only the first new row,
`DO UPDATE` gave a false `21000`, and `RETURNING shunt_row_id` gave NULL.

**Cause.** The binder took every `DO NOTHING` on such a table for a plain insert. And a row got its id only in the copy that was encoded, so all else saw the key NULL.

**Fix.** The short cut is taken only if the statement gives no id. Each row that a statement makes goes through `RowEncoder.identified` first, in `UPDATE` too.

**Cost.** None.

**Test.** `RowIdsTest`.
