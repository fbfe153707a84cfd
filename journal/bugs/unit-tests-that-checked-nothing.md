# Unit tests passed without checking (U7, X5, X6, K25)

**Who found it.** An independent test (model-run), of `2a98fe00`.

**How it showed.** Tests below a model were passed over. A CSV fixture lost its last spaces, and a header without rows was not checked. 4.504 passed for 4.50, `30 days` for `1 month`, and a time of day for a date. Given rows could repeat a key. A test with `overrides` was skipped, with exit 0.

**Cause.** The reader ignored what it did not look for, and expected values were read as if they were to be stored.

**Fix.** Tests at a depth at which they would not run are refused, as is a `fixture` beside `rows`. Only line ends are stripped, and the header is checked by itself. Expected values are read without the column's precision, and intervals compared as shown.
A repeated key is an error, and a table's rows are taken in the order of their keys. A test with `overrides` could not run, and a run of only disabled tests exits with 7.

**Test.** `UnitTestsTest.doesNotPass`, `testsBelowAModelAreRefusedAndNotPassedOver` and `onlyWhatIsDisabledIsSkipped`; `GraphTestsIT.aFailingUnitTestShowsItsRowsAndIsInTheXml`.

**Cost.** A project with `overrides` must name its other tests, or disable those, to get exit 0. `24 hours` no longer passes for `1 day`. Intervals within an array are still compared as SQL does.
