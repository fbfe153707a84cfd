# A large transaction that was given up undid a later upsert (J1)
Found by an independent test (model-run).

A client gave up an `UPDATE` of 320,000 rows while it was applied in parts. Three seconds later, an `INSERT ... ON CONFLICT DO UPDATE ... WHERE`
read the twin, found its values already there, and was acknowledged. The `UPDATE` then replaced them. A statement that writes nothing sends no commit,
so its keys never met the load's locks. `ON CONFLICT DO NOTHING` and `WHERE NOT EXISTS` after a given-up `DELETE` were lost alike.

The earlier fix made a statement wait by its kind and its target: an `UPDATE` or `DELETE` of an affected table. The cause is the read, so now any write
waits if it reads a table or view that the load affects. `WritesAfterGivenUpLoadTest` has the forms.

Sending the looked-up keys in an empty commit was not chosen: it would cover reads by key, but no scan, view or subquery.
Queries still do not wait. They show the tables without the load, as they would beside an open transaction in PostgreSQL.
