#!/usr/bin/python3
"""Usage: medium_load_stops_all.py LAUNCHER [control]

One COPY of 290,000 rows goes into a table with 160 costly views. No node fails.

Expected: writes to another table are acknowledged, and show in its view, within 10 s (P3, P10).
At 0.2: a load of up to 300,000 rows is never applied in parts, whatever it costs, so all writers of all tables wait for it.
With `control` it has 310,000 rows, is applied in parts, and passes.
"""
import sys

sys.dont_write_bytecode = True
from small_case import BEATS, Harness, Watch, apply, copy, costly_views

with Harness(sys.argv[1]) as harness:
    cluster = harness.cluster(3)
    code, output = apply(cluster, BEATS + costly_views(160))
    assert code == 0, output
    for batch in range(4):  # So that the cluster has seen what these rows cost.
        copy(cluster, "sales", batch * 10_000, 10_000)
        cluster.sql("FLUSH")
    watch = Watch(cluster, node=1)
    copy(cluster, "sales", 10**6, 310_000 if "control" in sys.argv else 290_000)
    gap, lag = watch.stop()
sys.exit(int(max(gap, lag) > 10))
