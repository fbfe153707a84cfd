# A coordinator judged nodes before it had heard them

Four bugs. Each has a simulated test that fails without its fix.

## A planned restart lost a read
**How it showed.** `RollingRestartIT` failed once on a loaded machine, with "it is slow or silent, and its shards have moved". Its logs were not kept.

**Cause.** A coordinator that stops hands over the lead, and its successor plans without one missing node after 200 ms. That is right for starting a generation, but two other things hung on the same timer.
Readers were told to leave the unheard node, and gave up after 50 ms. And the epochs that the unheard node had pinned were released.
Six runs on two cores, most of them beside a busy loop, did not fail. In them a new coordinator took 0.3-1.7 s to start its generation, so a report that is 200 ms behind the others is plausible.
A node that was wrongly called slow would give the same message.

**Fix.** Both now wait until the node's first probe has ended, or for 3.5 s. A node that refuses connections is not waited for.
And a snapshot leaves a node only once it has waited 2 s in all, which also covers the false verdict. A read that has already waited that long leaves as soon as before.

**Wrong guess.** The first fix waited for the 200 ms. `RollingRestartTest.aReadOutlastsALateFirstReportToTheNextCoordinator` fails with it, in both cases.

## A mended partition ended a sound generation
**How it showed.** The promise check's `elections`, [(bw)](../promise-audit.md): the coordinator called its own node "down or cut off", and 98,292 rows were read again.

**Cause.** Links open one by one. The log fits two returning nodes that each still called the coordinator's node silent. It then had two cut links to their one, and was left out as the worst connected.

**Fix.** For 2 s after its return, a node that leads nothing takes the blame for its cut links. `AbsentNodesTest.twoThatReturnAndOpenOneLinkLateEndNoGeneration`.

## No checkpoint for ten seconds after a salvage
That generation had run for 7 s without a checkpoint, which is why it lost so much. Two shards had been put together from a replica and a spare, and until then had no holder.
`Stragglers` took that second for a restart in waves, and held stand-ins back for ten more. It no longer does if the outage ended with no node arriving.
`AbsentNodesTest.aShardThatIsPutTogetherFromItsSpareGetsAStandInAtOnce`. With both fixes `elections` held on the same seed, in one run.

## `healthy` before new nodes led
`healthy` allowed for leaders that wait for a backfill, so that a rolling restart can go on. `MembershipIT` migrates without a pause, and once saw a grown cluster healthy with idle nodes.
The first fix made that allowance only after 3 s of building, which a loaded machine passes. It now applies only if every node has led before, as far as this coordinator knows.
`HealthDuringABuildTest.afterGrowingItIsHealthyOnlyOnceTheNewNodeLeads`.
