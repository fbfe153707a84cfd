# A prepared time changed with the connection's zone

**How it showed.** The tester of [the fix to portals](portals.md) prepared `SELECT '2020-01-01'::timestamptz`, ran it, changed the zone and ran it again.
It gave another instant, where PostgreSQL gives the same. A prepared `INSERT` or `DELETE` would have written other rows.

**Cause.** Binding writes the zone into the plan, so a statement is bound again after `SET TIME ZONE`. One zone served two purposes.
PostgreSQL reads a literal once, when the statement is prepared, but runs casts and functions in the zone of the moment.

**Fix.** `Typing` has both zones, and `Prepared` keeps the first for literals. As in PostgreSQL they are read again after the search path has changed, and in each `COPY`.
PostgreSQL also reads them again whenever it plans afresh, as after `ANALYZE`; nothing can rely on that, and Shunt does not.

**Test.** `PortalTest.aPreparedTimeKeepsTheZoneInWhichItWasWritten` failed before. `aPreparedCastFollowsTheConnectionsZone` guards the other half.

**Cost.** None.
