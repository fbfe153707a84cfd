# W11: declarations that cannot work were accepted

**How it showed.** Of two sources that fed one table, one deleted the other's rows when it copied again. Of two tables that followed
`t` and `public.t`, one got no changes.

**Cause.** Sources were not compared with each other, and origins only as text.

**Fix.** `SharedTables` refuses the first, and stops such sources that are declared already. `PostgresReader` compares the tables' OIDs, and stops.

**Test.** `PostgresSourceTest`. **Cost.** Two Kafka sources can no longer fill one table; each needs its own, and a view unites them.
