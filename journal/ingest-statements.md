# How ingest statements are bound

**Problem.** Ingest arrives as SQL text, 60,000 rows/s in statements that never repeat. The parser spike had measured
JSqlParser at 15K rows/s on such text, so we wrote a hand-made path for `INSERT ... VALUES` and `DELETE` by key, and a
node-wide cache of bound statements. Meanwhile JSqlParser was replaced by a parser of our own, so we measured again.

**Measured** on one thread of a busy machine, one run each: upserts of 40 rows into Larkspur's `invoices` (8 columns).

| | Hand-made path | General binder |
|---|--:|--:|
| First statement in a new JVM | 34 ms | 155 ms |
| The next 1,100 statements | 141 ms | 652 ms |
| Warm | 630-960K rows/s | 380-400K rows/s |

The general binder takes 21 us for a lookup by key and 22 us for a join with GROUP BY, once warm.
`COPY` of the same table, from bytes to checked and encoded changes, does 1.1M rows/s at first and 2.0M once warm.

**Wrong guesses.** We took the hand-made path to be essential. Against the new parser it wins about twofold, or 0.07 of a
core at the target rate. We also expected `COPY` to need numbers parsed straight from bytes. A `String` for each field is fast enough.

**Choice.** The cache is gone: 22 us does not pay for a shared lock and a rule for staleness. A prepared statement still
keeps its own binding until the catalog changes. The hand-made path stays, narrowly, for its cold start, which is when a
restarted node meets full traffic. It gives an ordinary bound statement and reports no errors of its own, so there is one
way to run a write, and a test holds it to the general binder for 47 literals in columns of 11 types. If it ever gets in
the way, deleting `LiteralWriteBinder` and `LiteralOperands` changes no answer.
