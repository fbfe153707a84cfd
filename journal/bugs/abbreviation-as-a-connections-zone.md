# A connection's zone `IST` was Israel's

**Found** as a lead by an independent test of the core (model-run).

**How it showed.** `SET TIME ZONE 'IST'` was taken as +02, and `'PST'` as -08 in summer too. To a JVM they mean India and Los Angeles, so its times would be stored shifted.

**Cause.** The setting took every abbreviation that `AT TIME ZONE` does.

**Fix.** A connection refuses those that are no region's name, as PostgreSQL does. A graph's `SET TIME ZONE` still takes them, as a live graph must stay valid.

**Test.** Four lines of `like-postgres.sql`.
