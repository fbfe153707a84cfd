# A dbt model went live with its incremental filter

**Found** as a lead by an independent test of the operator's tools (model-run).

**How it showed.** `{% if is_incremental() %} where day > current_date - 3 {% endif %}`, compiled without `--full-refresh` against a database that has the table, gave a view of three days. dbt's table has all days.

**Cause.** The branch was recognized only by a reference to `this`.

**Fix.** `IncrementalBranch` looks for the branch's own text in the compiled SQL. The flags in `run_results.json` would not do: a model's `full_refresh: false` overrides them, and a manifest often travels alone.

**Test.** `DbtProjectTest.aModelIsRefusedIfItsIncrementalBranchWasTaken`, on edited manifests. dbt itself was not run.

## A branch in a macro
The first fix did not see a branch inside a macro, one that is only a macro's call, or one that sets a variable. No search for text can find the last.

**Fix.** The burden of proof is turned round. An incremental model passes if its config has `full_refresh: true`, or if the `run_results.json` with the manifest's `invocation_id` has the flag and the config does not undo it.
Otherwise each place that asks `is_incremental()`, in the model or in any macro that it reaches, must be shown to have been false: the SQL lacks something that the branch always prints, or has what only its `else` does.
Demanding the file of all would have been shorter, and would refuse the usual model whenever a manifest travels alone.

**Test.** `DbtProjectTest.anIncrementalModelNeedsAFullRefreshUnlessItsSqlShowsThatItHasNoFilter`. The names of the fields were checked in the source of dbt 1.11.7. We had no adapter with which to run it.

**Cost.** A manifest without its `run_results.json` is refused if a branch prints nothing of its own, though it was compiled as it should be.
