#!/usr/bin/python3
"""Usage: failover_during_a_load_stops_its_table.py LAUNCHER [control]

While a COPY of 1.5 million rows is being computed, a follower is killed.
A client on a healthy node then writes to the COPY's table as ingest should: it inserts one row and deletes another by its key, blindly.

Expected: it never waits 10 s for an acknowledgement (P10).
At 0.2: the point from before the COPY is gone, so the DELETE, and every read of that table's views, waits until the COPY has ended.
With `control` no node is killed, and it passes.
"""
import sys
import time

sys.dont_write_bytecode = True
from small_case import Harness, apply, costly_views, start_large_copy

with Harness(sys.argv[1]) as harness:
    cluster = harness.cluster(3)
    code, output = apply(cluster, costly_views(30))
    assert code == 0, output
    leader, victim = cluster.coordinator(), cluster.follower()
    loading = start_large_copy(cluster, 1_500_000, leader)
    if "control" not in sys.argv:
        cluster.kill(victim)
    # New connections each time, so that no write waits for the sight of an earlier one.
    times = [time.monotonic()]
    while loading.is_alive():
        if cluster.attempt("INSERT INTO sales VALUES (-1, -1, 1); DELETE FROM sales WHERE id = -2", leader) is not None:
            times.append(time.monotonic())
        time.sleep(0.1)
    waits = [after - before for before, after in zip(times, [*times[1:], time.monotonic()])]
    print(f"{len(times) - 1} writes; the longest time without one was {max(waits):.1f} s")
sys.exit(int(max(waits) > 10))
