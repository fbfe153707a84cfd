# A stale dbt manifest went live (K26)

**Who found it.** An independent test (model-run), of `2a98fe00`.

**How it showed.** An edit of a macro, a singular test or a YAML file, or a new model, was ignored if the project was not compiled again. A branch with `{{ this }}` only in a comment passed for left out.

**Cause.** Only models' files were compared with the manifest. `{{ this }}` was taken to be missing, as a model that reads itself is refused, but that check steps over comments.

**Fix.** Singular tests and macros are compared by their text. A manifest has no text of YAML files or of new ones, so `plan` and `apply` refuse a file that is newer than it, if dbt has dated it. `shunt test` does not, as it reads its tests from those files. `{{ this }}` counts as missing only if the SQL lacks the name.
A YAML file that is deleted, or put back with an old time, and a change in a package, are still not seen.

**Test.** `DbtProjectTest.aTestOrMacroThatWasEditedSinceIsRefused`, `soIsAnyFileThatIsNewerThanTheManifest`, and a case of `anIncrementalModelNeedsAFullRefreshUnlessItsSqlShowsThatItHasNoFilter`. dbt itself was not run.

**Cost.** A checkout after the compile is refused, unless the manifest itself is named.
