# `shunt up` hung for minutes while a view was set aside

**Found by** a tester of the upgrade's fixes, after `UpgradeIT` had once stalled with `-Dupgrade.from`.

**How it showed.** In a rolling upgrade, `up` took 123 s for a node that was healthy after 3 s.

**Cause.** It asks each node to `FLUSH`, and gave up after 30 s. That is just how long `FLUSH` waits for a view that is set aside, so each try was a race.

**Fix.** It waits 60 s for the answer. While a view is set aside, `up` still takes those 30 s for a node.

**Test.** `LocalNodesTest` compares the two limits. A test with real nodes would fail only when it lost the race.
