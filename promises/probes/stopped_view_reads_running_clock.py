#!/usr/bin/python3
"""Usage: stopped_view_reads_running_clock.py LAUNCHER

The view `idle` lists the trucks that have sent nothing for five seconds. Every truck reports five times a second, so it is
empty at every committed point. It is then stopped for a rebuild, for at least twelve seconds.

Expected: it answers as of the point that its warning names, and the time belongs to that point (P27, P31). So it stays empty, or is refused.
At 0.2: its rows stood still, but now() moved on. After five seconds it listed every truck.
"""
import io
import sys
import time
from datetime import datetime, timezone

sys.dont_write_bytecode = True
from small_case import Harness, apply, background, now, psycopg2, say

from checker.cluster import wait_until

TRUCKS, ROWS = 3, 300_000


def graph(keys, more=""):
    return f"""CREATE TABLE pings (id BIGINT PRIMARY KEY, truck INT NOT NULL, lane INT NOT NULL, at TIMESTAMPTZ NOT NULL);
CREATE MATERIALIZED VIEW last_seen AS SELECT truck, max(at) AS at{more} FROM pings GROUP BY {keys};
CREATE MATERIALIZED VIEW idle AS SELECT truck FROM last_seen WHERE at < now() - INTERVAL '5 seconds';"""


def report():
    cursor = cluster.connect(0).cursor()
    while reporting:
        at = datetime.now(timezone.utc).isoformat()
        cursor.execute("INSERT INTO pings VALUES " + ",".join(f"({-1 - truck}, {truck}, 0, '{at}')" for truck in range(TRUCKS)))
        time.sleep(0.2)


def read():
    """The rows, and whether the view is stopped."""
    del reader.connection.notices[:]
    try:
        reader.execute("TABLE idle")
    except psycopg2.Error as error:
        if error.pgcode != "55000":
            raise
        return [], True
    return reader.fetchall(), any("catching up" in notice for notice in reader.connection.notices)


with Harness(sys.argv[1]) as harness:
    cluster, reporting = harness.cluster(1), True
    code, output = apply(cluster, graph("truck"))
    assert code == 0, output
    reader = cluster.connect(0).cursor()
    reader.copy_expert("COPY pings FROM STDIN", io.StringIO("".join(f"{n}\t{n % TRUCKS}\t{n % 7}\t2020-01-01 00:00:00+00\n" for n in range(ROWS))))
    reporter = background(report)
    assert wait_until(lambda: read() == ([], False), 20) is not None, "the trucks do not report"
    slow = "".join(f", sum(power({n} + id / 1000000.0, 0.37)) AS effort_{n}" for n in range(2, 6))
    background(apply, cluster, graph("truck, lane", slow), "--allow-rebuild", "--cpu-share", "5%")
    assert wait_until(lambda: read()[1], 60) is not None, "the view did not stop"
    stopped_at, rows = now(), []
    while not rows and now() < stopped_at + 12:
        rows, stopped = read()
        assert stopped, "the view did not stay stopped for long enough"
        time.sleep(0.5)
    say(f"after {now() - stopped_at:.1f} s the stopped view lists {rows}")
    reporting = False
    reporter.join()
sys.exit(int(bool(rows)))
