# The guard of dbt sources looked at the wrong tables (M4, M8)

**Found by** an independent test of [the fix](dbt-source-lost-its-table.md) (model-run).

**How it showed.** M4: a new source `crm.pay` was refused for another team's `hr.pay`. M8: a source got `keep_schema` and its first model in one commit, and left its rows for an empty table.

**Cause.** The guard took "a live view reads it" for "it was this project's source".

**Fix.** `RelationNames.mayHaveBeenASource` counts only the project's views: its models, and those in its base. A table that they do not read counts if the base has it,
and either a source defined it, or it has no schema and no reader.

**Tests.** Two in `DbtProjectTest`.

## A table that was defined in SQL
That fix was inference, as nothing recorded which source had named a table. It missed one that was defined in SQL and that no model had read, if it had a schema or another team read it.

**Fix.** A base now lists every table that its project's sources have named, and a `--base` project tells its own. Without a base all live tables count. In a base that has no list yet, all count
but for one that another team reads, and that has under half of the source's columns. A mark in the table's text would not do, as a comment makes no migration.

**Tests.** `DbtProjectTest.norOneThatWasDefinedInSqlUnderASchema`, and `CommandLineIT.aDbtProjectsBaseKnowsWhichTablesItsSourcesHaveNamed`.

**Cost.** Without a list, a new source beside an unrelated table of its bare name needs a `CREATE TABLE` first. A source that came and moved between two uses of a folder is new to that folder.
