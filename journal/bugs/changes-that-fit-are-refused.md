# Changes that would fit are refused (K48)

**Open.** Found by the promise check and by independent tests (model-run). Each attempt below was run against the tests of `estimate`, and not on real nodes. None is kept.

## A hot key that nobody writes
`HotKeyUpkeepTest.andWithOne`: a new self-join is taken to manage 6,462 rows a second, while 20,000 arrive. Admission knows how many rows are written, but not to which keys.

**Tried.** Taking all keys to be equally hot, as for a join that is live already. The test passes, and no other fails. But a cluster whose writes do go to that key gives the very same observations,
and would be admitted to a build that takes in a third of what arrives. That is the failure which the refusal is there for.

A fix must sample the rows that were written lately, and follow them to the join. It needs another test too, as this one loads its hot key last.

## A removed join
`ChangedJoinsTest.soIsItFromSamplesThatShareFewKeys`: 1,797 rows are estimated, and 403 written. One order in a hundred has no customer, and two small samples cannot show that.

**Tried.** Trusting 10 shared keys, and not 100. The estimate stayed at 1,797. Taking every order to have its customer would mend this case, and break `--max-disk` wherever many have none.
The counts of keys that a budget pays for bound the pairs only from above, and this needs a bound from below.

## A small rebuild under slow epochs
`KnownBudgetBugsTest.evenIfTheyTakeASecond` needs 16.8 s, and has 15.

| Part | There | Back |
|---|--:|--:|
| A failover | 6 | |
| The wait for an epoch, three times | 3 | 3 |
| A checkpoint and the swap, six times | 2.4 | 2.4 |

Only a smaller allowance would admit it. We have no measurement that a failover and a rollback under such epochs need less, so nothing was changed.
