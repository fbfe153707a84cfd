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

## A part of a key
**How it showed.** A tester of the fixes for `LATERAL` found that a later join on `(tenant, id)`, whose `id` comes from the subquery, was made before it, on the tenant alone. With 300 rows in each table
the view touched 277,000 entries, and with 4,000 it was set aside. It had no wrong rows. Of 112 such views that we then wrote, 53 made a product.

**Causes and fixes.**
- `JoinOrder` took a join for a lookup if a row finds one partner by way of any tables, also those that were not joined yet. It now goes by the two sides alone (`Dependencies.findsOneRow`).
- Among joins that are no lookups, it took the tenant for as good a key as any. One on a part of a primary key, whose rest a later join brings, now comes after the others.
- If the subquery's key can fail, as `code::int` can, its check was over the join without that key, in which the tenant is all that is left. `PendingConditions` now keeps only the rows for which the key fails in that join.
- A test on a real node still found a product, beside a view that joins two of the same tables on `r.id = p.id + 6`. `SharedDesigns` offered that join as a part that is joined already, though the other view lacks its key.
  A part must now be joined by keys in the rows that take it (`norBesideAViewThatJoinsTwoOfTheTablesOnAFormula`).

One of the 112 is left, whose join on `(tenant, name)` is on no key. Without statistics, nothing tells which of its two columns is the tenant.

**Tests.** `JoinsOnKeysTest.norWhereAPartOfTheKeyComesFromALateralSubquery` and `norWhereItComesFromAnInnerJoin`. No golden plan has changed.

**Cost.** The planner's version is now 2, so a coordinator [plans the live text again](one-failure-hid-another.md#plans-of-earlier-builds-stay) after an upgrade, and builds the checks that differ.
The views that version 1 has planned have right rows, and are read meanwhile (`SemanticsTest.oneOfTheFirstPlannerIsReadUntilThen`).
Only at feature level 1, or if the coordinator is lost before they are replaced, are they withheld unless their form proves that.
A live view may keep the order of joins that it has, as no other is cheaper to build. Drop and create one that stores such a product.

## A link table
**How it showed.** The review of that fix joined `users`, `grants` and `documents`, each by the tenant and one more column of the key of `grants`. With 4,000 rows in each the view was set aside.
Before the fix, the names of the tables had decided whether it was.

**Cause.** Both joins that were written are on a part of a key, so they came after the one that follows from them: users with documents, on the tenant alone.

**Fix.** A join comes later still if another is on the same terms and more (`JoinKeys.countWider`). Of the joins on a part of a key, those on its first column alone come last. A group's key counts as a table's does.

**Test.** `JoinsByTenantTest.aJoinThroughALinkTableIsNoProduct`.

**Cost.** Without statistics this is still a guess. We drew 4,700 views of three to five tables with one tenant. Against `2bf98133`, about 300 lost a product and five gained one.
Those five join five tables, in a ring or with a key that can fail, and three of them had a product before. With the old order of joins put back, and the checks as they are now, at least 19 were worse.

**Still open**, with `norIsARingOfJoinsOnNoKeys`: in a ring of joins on one column each, nothing tells which is the tenant.

**One more join on the link's whole key** brought the product back, as the tester of that repair found. Each neighbour's part was then a part of another key too, and tied with the tenant alone.
Among such joins, the one whose key is a part of the fewest others now comes first. `JoinsByTenantTest.norIsItIfTheLinkIsAlsoJoinedOnItsWholeKey` failed before. Of that tester's 600 trees, 77 are now better than at `2bf98133`, and none is worse.
