# An audit judged a version that included other holds (U2)

**Who found it.** An independent test (model-run), of `2a98fe00`.

**How it showed.** `apply --audit` passed, and the live version failed the test: it had passed only with a colleague's held edit.

**Cause.** Every name of a test was moved to the schema `held`, which has all holds together. The time zone and the lineage were the folder's, which with a base need not be the live ones.

**Fix.** Only what this migration changes is read in `held`, and all else live. The zone and the lineage are those of the live text with the edits applied. If the live text changes while the tests run, those that the change reaches run again.
A migration that somebody promoted before its tests ran exits with 7. A column that is qualified by a schema is moved with its table.

A change that goes live between the last look at the live text and the swap is still not tested. To close that, `promote` would have to carry the version that it expects.

**Test.** `GraphTestsIT.anAuditNeitherSeesNorEndsAColleaguesHold`, and `UnitTestsTest.aDataTestReadsTheHeldVersionOfJustWhatChanges`. The zone, the second run and the early promotion have no test.

**Cost.** An audit fetches the live text twice.
