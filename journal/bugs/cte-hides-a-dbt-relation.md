# W3: a CTE hid the table that a dbt model read

**How it showed.** A model with a CTE called `orders` also read the source `orders`, and got the CTE's rows.

**Cause.** `Models` shortened `"shop"."raw"."orders"` to the bare name.

**Fix.** If the model has the bare name anywhere, the relation is written `public."orders"`, which the binder never takes for a CTE.
Only ASCII letters are folded for that: at first a CTE called `Übersicht` still hid its table.
Other models keep their text, so that they are no edits.

**Test.** `DbtProjectTest.aCteDoesNotHideTheRelationWhoseNameItHas` and `norDoesOneWithACapitalThatIsNotFolded`.

**Cost.** The next apply shows such models as edited, and builds again those that were wrong.
