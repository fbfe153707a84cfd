#!/usr/bin/python3
"""Usage: source_fresh_in_mid_copy.py LAUNCHER

A new source copies a quiet PostgreSQL table of 150,000 rows, which has costly views here. A client waits until `shunt.freshness`
calls a view of it fresh, and then counts its rows. It needs a PostgreSQL server's programs.

Expected: all the rows, as docs/sources.md says that all tables stand at one point of the origin once it streams (P57, P58).
At 0.2: the state changes when the copy's last rows are committed, and not when they can be read. So a "fresh" view shows
a part of the copy, which the origin never had.
"""
import os
import sys
import time

sys.dont_write_bytecode = True
from small_case import Harness, costly_views, say

from checker.postgres import Postgres

ROWS = 150_000
with Harness(sys.argv[1]) as harness:
    origin = Postgres(harness.port + 9)
    harness.cleanups.append(origin.remove)
    origin.sql("CREATE TABLE sales (id BIGINT PRIMARY KEY, shop INT NOT NULL, amount INT NOT NULL);"
               f"INSERT INTO sales SELECT n, n / 20, n % 100 FROM generate_series(1, {ROWS}) n; CREATE PUBLICATION shunt FOR TABLE sales")
    cluster = harness.cluster(3)
    folder = os.path.join(cluster.folder, "graph")
    os.makedirs(folder)
    with open(os.path.join(folder, "graph.sql"), "w") as graph, open(os.path.join(folder, "shunt.toml"), "w") as sources:
        graph.write(costly_views(30) + "CREATE MATERIALIZED VIEW counted AS SELECT count(*) AS n FROM sales;")
        sources.write(origin.declaration(["sales"]))
    code, output = cluster.run("apply", folder, "--yes")
    assert code == 0, output
    cursor, state, end = cluster.connect(1).cursor(), None, time.monotonic() + 120
    while state != [("fresh",)]:
        assert time.monotonic() < end, f"the view is still {state}"
        cursor.execute("SELECT state FROM shunt.freshness WHERE name = 'counted'")
        before, state = state, cursor.fetchall()
        if state != before:
            say(f"the view is {state}")
        time.sleep(0.02)
    cursor.execute("SELECT n FROM counted")
    (count,), = cursor.fetchall()
    say(f"the view was called fresh, and then counted {count} of {ROWS} rows {cursor.connection.notices}")
    say(f"after a FLUSH it counts {cluster.sql('FLUSH; SELECT n FROM counted')}")
sys.exit(int(count != ROWS))
