#!/usr/bin/python3
"""Usage: large_load_hides_small_writes.py LAUNCHER

One COPY of 1.5 million rows goes into a table with costly views. Another client writes one row of that table ten times a
second, outside the keys of the COPY. No node fails, and no view is rebuilt.

Expected: each small write is acknowledged within 10 s, and then shows in the table's view within 10 s (P3, P10).
At 0.2: the small writes are acknowledged at once, and stay out of the view until the whole COPY has been computed.
"""
import sys

sys.dont_write_bytecode = True
from small_case import Harness, Watch, apply, copy, costly_views

with Harness(sys.argv[1]) as harness:
    cluster = harness.cluster(3)
    code, output = apply(cluster, costly_views(30) + "CREATE MATERIALIZED VIEW newest AS SELECT max(amount) AS n FROM sales WHERE shop < 0;")
    assert code == 0, output
    watch = Watch(cluster, node=1, write="INSERT INTO sales VALUES (-1, -1, {})", read="SELECT n FROM newest")
    copy(cluster, "sales", 0, 1_500_000)
    gap, lag = watch.stop()
sys.exit(int(max(gap, lag) > 10))
