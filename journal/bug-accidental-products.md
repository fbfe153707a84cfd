# V12, V13: joins on keys stored a product

**How it showed.** 20,000 parcels, 5,000 routes and 3,000 depots, joined by primary keys, stored 60,000,000 rows: if the first join was a `LEFT JOIN`,
or if the keys were cast.

**Cause.** `JoinOrder` would put any lookup last, even one that gives the key for another join. The check for a condition that can fail was over
the rows without that condition, which for a join's key are all pairs.

**Fix.** A lookup that gives a key is not free to come last. `PendingConditions` checks each side's key over that side's rows, in the order in
which the joins are written, if the row has a match by the keys that cannot fail.

That holds also for a lookup that a formula over the time tests, as in `now() - r.at < INTERVAL '1 hour'`. No store can apply that, so the test
alone comes last (`JoinOrder.lastTests`), and the stores carry the columns that it needs.

**Test.** `JoinsOnKeysTest`.

**Cost.** A key that fails now fails the view even if a later join would have dropped its row, as it may in PostgreSQL.

## A function that is joined after a comma
`FROM t, string_to_table(body, ' ') w JOIN notes ON note = w` was set aside for one long text. A `JOIN` binds more tightly than a comma, so the function and `notes` were taken
for a lateral subquery, and that is joined back by its outer values: an index had the whole text with each word. `LateralFunction` now repeats the rows of `t` first, and
then joins the rest, as with `CROSS JOIN`. `NodeLimitTest.theWordsOfOneTextCanBeJoined` shows it, and `queries.sql` compares the forms with PostgreSQL.
Such a view is planned anew, and so is built again on an upgrade from `40f579d`.

## The same join in a subquery
That was joined back by its outer values too. With `StandIns`, the primary key of the text's row takes the text's place (`NodeLimitTest.andInASubquery`).
So the parts are stored for each row, and no longer for each distinct text. An upgrade builds such a view again while it is read.

Still open: a text from another view, or from a subquery that leaves the key out (`NodeLimitTest.andIfTheTextIsThatOfAView`). The binder does not know a view's key.
A hash cannot stand in, as the only one is MD5, whose collisions would give wrong rows.

## What is left
A tester of the fixes for `LATERAL` found that a later join on `(tenant, id)`, whose `id` comes from the subquery, can be made before it, on the tenant alone. With 300 rows in each table
the view touches 277,000 entries, and with 4,000 it is set aside. It has no wrong rows. No fix was tried. `JoinsOnKeysTest.norWhereAPartOfTheKeyComesFromALateralSubquery`.
