# Widening and renaming base columns

**Problem.** `INT` to `BIGINT` made five views of a small graph scan again, as the sum of a BIGINT is a NUMERIC and had
another kind of accumulator. `INT` to `NUMERIC` was refused, and a rename looked like a drop. The options below were
weighed by reasoning; only the chosen ones were built.

**Sums.** We could change the accumulator's kind at the swap, but during the change old readers need it as one type and new
ones as the other. We could stop it and add a second from zero, but that layer would never fold away. Instead all integers
share one total, a long that moves into a NUMERIC if it overflows. Those five views are now metadata. A total that is fed
by other groups takes their stored total, not the sum as shown, which is why the readers that join first are too.

**Values that change form.** Converting within the slot, by each value's class, looked simplest. But a live index may still
be fed a column that nothing reads, by a formula of the old type, and a new value would break it. So the column moves to a new
slot and is read as `COALESCE(new, CAST(old))`. To the engine that is a drop and an add, which were safe already. The price is
that formula on every later read. A first draft cast to the column's present type, which would have shown `5.00` as `5`
once the scale was dropped; a conversion now keeps its own type.

**Renames.** Guessing by position and type can put data under a wrong name. A flag is not kept with the files, so another
cluster would miss it. `ALTER TABLE ... RENAME` fails in PostgreSQL on a fresh database. A comment at the end of a line could
belong to either neighbour. So it is a block comment just after the name. It can outlive its change, so it counts only where it
has one reading, and exchanging two names is refused. `revert` does not undo a rename.

**Checked** by `BaseTablesTest`, and by the edit fuzzer with conversions and renames among its edits: 4,102 edits, no mismatch.
