# A unit test took every outer-joined row for missing (U4)

**Who found it.** An independent test (model-run), of `2a98fe00`.

**How it showed.** `jsonb_agg(n)` over a `LEFT JOIN` gave `[null]` in a test, and the rows on a cluster.

**Cause.** A whole row is known to be there by its key or row id, which a test left NULL.

**Fix.** A test's graph is bound with a row id in every table, each given row gets one, and the binder prefers it to the key. Inventing keys would have changed joins and shown in the JSON. Marking rows by a constant would have changed the plans of live views.

**Test.** `UnitTestsTest.passes`, the cases `noted` and `ordered`.

**Cost.** None: live plans are as before.
