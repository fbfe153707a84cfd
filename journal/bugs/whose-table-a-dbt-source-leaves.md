# The guard of dbt sources looked at the wrong tables (M4, M8)

**Found by** an independent test of [the fix](dbt-source-lost-its-table.md) (model-run).

**How it showed.** M4: a new source `crm.pay` was refused for another team's `hr.pay`. M8: a source got `keep_schema` and its first model in one commit, and left its rows for an empty table.

**Cause.** The guard took "a live view reads it" for "it was this project's source".

**Fix.** `RelationNames.mayHaveBeenASource` counts only the project's views: its models, and those in its base. A table that they do not read counts if the base has it,
and either a source defined it, or it has no schema and no reader.

**Tests.** Two in `DbtProjectTest`.

**Cost.** Nothing records which source named a table, so this is inference. An unrelated table can still fit, and then the new source needs a `CREATE TABLE` first.
A table that was defined in SQL and that no model has read is not recognized if it has a schema or another team reads it.
