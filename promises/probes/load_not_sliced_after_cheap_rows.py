#!/usr/bin/python3
"""Usage: load_not_sliced_after_cheap_rows.py LAUNCHER [control]

One COPY of 800,000 rows goes into a table with costly views, just after some COPYs into a table that has none. No node fails.

Expected: writes to a third table are acknowledged, and show in its view, within 10 s (P3, P10, P25).
At 0.2: the cheap rows have taught the cluster that an epoch can take 500,000 rows. So the COPY does not count as large, is
computed in one piece, and nothing is published meanwhile: the unrelated view is stale, with no warning, and then its writers wait.
With `control` the cheap rows are left out, and the same COPY passes.
"""
import sys

sys.dont_write_bytecode = True
from small_case import BEATS, Harness, Watch, apply, copy, costly_views

with Harness(sys.argv[1]) as harness:
    cluster = harness.cluster(3)
    code, output = apply(cluster, BEATS + costly_views(50) + "CREATE TABLE archive (id BIGINT PRIMARY KEY, shop INT, amount INT);")
    assert code == 0, output
    for batch in range(4):  # So that the cluster has seen what these rows cost.
        copy(cluster, "sales", batch * 30_000, 30_000)
        cluster.sql("FLUSH")
    if "control" not in sys.argv:
        for batch in range(4):
            copy(cluster, "archive", batch * 10**6, 10**6)
    watch = Watch(cluster, node=1)
    copy(cluster, "sales", 10**6, 800_000)
    gap, lag = watch.stop()
sys.exit(int(max(gap, lag) > 10))
