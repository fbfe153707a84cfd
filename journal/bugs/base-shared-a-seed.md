# `--base` passed over a seed that was edited behind a link

**Found** as a lead, by reading (model-run).

**How it showed.** Two checkouts reached one seed through a link, as dbt makes one for a local package. Both then had the new rows, so the edit was no edit, and the view kept the old ones.

**Cause.** A file in an earlier checkout was taken to be that checkout's own.

**Fix.** It is held to the manifest's checksum if a link leads out of the checkout, or if the live view has that checksum.

**Test.** `DbtProjectTest.norDoesOneThatSharesThemThroughALink`. **Cost.** If neither the file nor the live view has the earlier rows, the command is refused.
