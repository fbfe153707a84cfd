# A conversion starts migrations over (K41, T2)

**Open.** It is among the known bugs of `b213ac10`. A conversion keeps only the tables, so an unfinished migration begins again, builds the live views with its own, and can pass `--max-disk`.

**Refusing to convert in mid-migration** would shut out the released folders, as each has a hold.

**Tried, and undone (7068b3b4).** A converted change with a budget waited for the live views, and a restarted hold remembered that it had been ready, so that a failing row did not roll it back.
Its simulations passed. But a conversion imports the journal at feature level 4, and that memory was marked for level 5. So the import was refused for ever, and `ConversionCrashesIT` failed.
The half that waits for the live views needs no new field, and can be tried alone.

**Tests.** `CarriedJournalTest` and a case of `SetAsideRebuildsTest` are expected to fail.
