# An audit skipped the tests of an edited ephemeral model (U3)

**Who found it.** An independent test (model-run), of `2a98fe00`.

**How it showed.** `0 passed, 0 failed, 1 skipped`, and a NULL went live in the model's reader.

**Cause.** dbt compiles the model into its test, whose SQL then names only unchanged inputs.

**Fix.** Such a test also counts as being of each view that holds the model, directly or through other ephemeral ones.

**Test.** `DbtProjectTest.aTestOfAnEphemeralModelIsOfItsReaders`.

**Cost.** It also runs when such a view changes for another reason.
