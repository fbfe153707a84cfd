# I5: a column that was renamed and later widened stayed rounded

**Found by** an independent test of sources (model-run), at `b213ac10`.

**How it showed.** `1.2345` had become `1.23` in a `NUMERIC(9, 2)`. After a renaming, and a widening in a later `apply`, it was `1.2300`.

**Cause.** The columns that had rounded were kept by their names here, and names that the table no longer had were dropped.

**Fix.** `InexactColumns` also keeps each one's name at the origin, which a source checks at every renaming anyway. Slots would not do, as a restore gives new ones.
A record of `b213ac10` may have forgotten already, so there every mapped column that can round counts as having rounded.

**Test.** `SourceFillIT.aColumnThatIsRenamedAndLaterWidenedGetsBackWhatItHadRounded`.

**Cost.** One optional field in a source's JSON. The first widening of a mapped column after the upgrade reads the table again, even if nothing was rounded.
