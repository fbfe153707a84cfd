# `verify` passed a view on no rows, and called a right one wrong (F7)

**Who found it.** An independent test (model-run), of `2a98fe00`.

**How it showed.** `--sample 0.1%` said "right, with 0 rows in the sample". And a view of `jsonb_build_object('top', min(span))` was called wrong where a group had both `1 day` and `24 hours`.

**Cause.** An empty sample has no difference. And of the choices that SQL leaves open, only ties of an order were known.

**Fix.** A view with no row in the sample, on either side, is compared whole, also by `diff`. A view that differs is undecided if one of its keys, minima, maxima or distinct values has equal forms that look different in the data.

**Test.** `VerifierTest.aSampleWithoutARowDoesNotPassForTheView`, `aViewThatShowsOneOfSomeEqualValuesIsNotCalledWrong` and `butItIsIfNoneOfThoseLookDifferent`.

**Cost.** A small view over large inputs is scanned twice under `--sample`. A wrong view over such values is undecided, with exit 7 and its differing rows, where it was wrong.
