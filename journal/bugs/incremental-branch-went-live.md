# A dbt model went live with its incremental filter

**Found** as a lead by an independent test of the operator's tools (model-run).

**How it showed.** `{% if is_incremental() %} where day > current_date - 3 {% endif %}`, compiled without `--full-refresh` against a database that has the table, gave a view of three days. dbt's table has all days.

**Cause.** The branch was recognized only by a reference to `this`.

**Fix.** `IncrementalBranch` looks for the branch's own text in the compiled SQL. The flags in `run_results.json` would not do: a model's `full_refresh: false` overrides them, and a manifest often travels alone.
A branch inside a macro, or one that is only a macro's call, is not seen. The manual has always demanded `--full-refresh`.

**Test.** `DbtProjectTest.aModelIsRefusedIfItsIncrementalBranchWasTaken`, on edited manifests. dbt itself was not run.
