# A short query still ended its node (siblings of H10)

**How it showed.** `SELECT ('[' || repeat('1e-16000,', 90000) || '1]')::jsonb` took the heap of a node of 1 GB in two seconds. So did the same numbers in
an array, printed, joined or cast to texts, and a literal that was read as an array of `CHAR(16000)`.

**Cause.** Such a number takes a few bytes until it is printed, and printing counted nothing. Values count themselves only from 16,384 characters on, so
any number of slightly shorter elements were free.

**Fix.** `LongNumbers` counts the digits before an array or a `JSONB` is printed. `ArrayValue.converted` counts what elements grow by, in casts and in
literals. The zeros that an exponent stands for are counted as they are made.

**Tests.** Two cases in `LongValuesTest`.

**Cost.** Printing walks the value once more. A value whose numbers of over 64 digits have over 16 million digits in all fails with `54000`.
