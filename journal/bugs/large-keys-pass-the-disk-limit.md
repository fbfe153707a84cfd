# K8 (b), M18: a join's large keys passed `--max-disk`

**How it showed.** A self-join in which one key has 2,500 of 4M rows was admitted with `--max-disk 20MB`, and took 46 MB. An edit that let in
one depot with 95% of 1M scans was estimated at 50 rows, admitted with `--max-disk 2MB`, and took 9.8 MB.

**Cause.** A join's size came from samples alone, which cannot show a key that is rarer than one row in a thousand, though its pairs grow with
the square. A patch was taken to change keys with average partners. And a fork was taken to stay as large as it began, which capped the work below it.

**Fix.** Where the samples and the proven keys leave room for twice the estimate, each side's key is followed back to live stores (`KeyOrigins`),
and the shards count those into 65,536 buckets by hash (`KeyScan`). The covariance of two such histograms is the number of pairs, however the keys are spread.
The keys that a patch changes are counted in the same way. A list of the commonest keys would not do: a thousand keys of a thousand rows each
are neither common nor drawn, and give a billion pairs. Under a limit on a size, a side that cannot be counted is taken to meet the other's largest key.

**Tests.** `KnownBudgetBugsTest.aRareJoinKeyWithManyPairsIsCounted` and `aPatchThatLetsInTheHottestKeyIsCounted`; `LargeKeysTest`, which also holds the estimate down; `AdmissionIT`.

**Cost.** Under `--window`, `--max-disk` or `--max-memory`, admission scans those stores once, up to 25M rows or 20 s of a shard. Without a limit, only a close look
does, and only up to 250,000 rows. The endpoint `count-keys` is new at feature level 2, so until `upgrade --finish` the samples decide alone.

**A part of the key of new groups.** Rows do not show how many groups they make, and to take each for a group would refuse what fits. So under a limit on a size the
scan also keeps the 65,536 groups with the lowest hashes (`GroupSketch`). That is all of them, or an even sample that shows a key with about one group in 5,000.
It adds up to 0.4 MB to each node's reply. Tests: `LargeKeysTest.aRareKeyOfManyNewGroups`, `aRareKeyOfFewNewGroups` and `aRareKeyAmongVeryManyNewGroups`.

**Still open.** New groups of a join, or those that a `HAVING` keeps, cannot be told by a scan of one store. `aRareKeyOfManyNewGroupsOfAJoin` is expected to fail.
So is `soIsOneOfATableThatIsTooLargeToScan`, where 90 billion pairs are estimated at 3 million rows.
