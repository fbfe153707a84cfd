# A revert gave a right back by a schema's grant (R3-6)

**Who found it.** An independent test of rights (model-run).

**How it showed.** `marts.pay` was moved to `hr.pay`, out of reach of `GRANT SELECT ON ALL TABLES IN SCHEMA marts`. A plain `revert` let the grantee read it again.

**Cause.** The refusal looked only at grants that are not live, though the plan's list of who gains access also looked at new relations.

**Fix.** Both use one list. **Cost:** the revert of any drop or rename of a view in a granted schema needs `--restore-grants`, as it did for a view that is granted by name.

**Test.** `GrantMergeTest.norMayItBringAViewBackIntoAGrantedSchema`, which fails without the fix.
