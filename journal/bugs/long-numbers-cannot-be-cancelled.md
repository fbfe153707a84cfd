# Converting a long number could not be cancelled (S8)

**Found by** an independent test of clients (model-run).

**How it showed.** `(repeat('9', 3000000) || ' days')::interval`, an integer literal as long, or a row of long `NUMERIC`s in binary kept a core busy
through timeouts and hang-ups. One for each core stopped the other connections.

**Cause.** Three conversions took quadratic time, with no limit on the length.

**Fix.** A literal's digits are counted before it is converted. An interval may have 1,024 characters besides spaces, more than PostgreSQL takes.
Binary digits are made from the decimal text, and read by halves with a check for a cancel.

**Test.** `LongNumbersTest` and `BinaryNumericTest`. **Cost.** None.
