# dbt's unit tests of seeds and versions could not run (X7, X8)

**Who found it.** An independent test (model-run), of `2a98fe00`.

**How it showed.** A seed that was listed without rows stopped all tests. A model with two versions "may be" either.

**Cause.** `rows` was demanded of every input, and `versions` was allowed and never read.

**Fix.** A view of constants that is given without rows keeps its own. A test runs on each version that it names, and a bare `ref` is the latest.

**Test.** `UnitTestsTest.passes`, and `DbtProjectTest.aUnitTestIsOfEachVersionThatItNamesAndABareNameIsTheLatest`. dbt itself was not run.

**Cost.** None.
