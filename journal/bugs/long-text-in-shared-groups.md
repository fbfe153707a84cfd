# S5: one text that was too long stopped other views

**How it showed.** One row for which `max(a || b)` passed 16,777,216 characters set aside an unrelated `count(*)` as well, with `XX000`.

**Cause.** Such a result stops the store that computes it, and views with different aggregates share one store of groups.

**Fix.** An aggregate's argument that can grow too long is checked, and is NULL in the store where it fails. So only its own view fails, with
`54000`, and only while the row is there. A key or a filter is part of what a store is known by, so those still set the store aside. Its readers get `54000`.

**Tests.** `FailingRowsTest.aTextThatIsTooLongFailsNoOtherView` and `aViewThatIsSetAsideForSuchATextNamesTheLimit`.

**Cost.** Such an argument is computed up to three times for each row. Live views that have one are built again on upgrade.
