# C8: through Debezium, a new column went live uncompared

**Found by** an independent test (model-run).

**How it showed.** MySQL had zero dates and a long `FLOAT` in columns that were not followed yet. They were added, and were `fresh` with NULL, the default and six digits.

**Cause.** A fill was compared with the origin only if records lacked the field or had expired. All other checks had looked only at the columns that were followed then.

**Fix.** Every fill is compared before its swap. That alone was not enough: a fill that stopped let its migration go ahead, with the values that it had written. So such a difference rolls it back.
If older records lack the field, the migration still goes ahead and the source stops until a new snapshot, as documented.

**Test.** `DebeziumMySqlIT.norDoesOneInANewColumn`.

**Cost.** One comparison of the table before the swap, which the estimate does not count.
