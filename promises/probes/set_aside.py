#!/usr/bin/python3
"""Usage: set_aside.py LAUNCHER given_up | hold | migration | control

A view pairs the pages of each trip through a site. One INSERT of 8,000 rows adds a crawler's trip, and the view is set aside.
No node fails. In each case every read must answer, or say that the view is catching up, and the view must be fresh within 90 s.

given_up   Small writes to ordinary trips go on throughout.
           At 0.2: the cluster judges that it could not keep the view fresh, as if those writes went to the crawler's trip.
           It refuses its own rebuild, and reads fail with 53100 (P3, P4, P26).
hold       A change of the view's reader is held.
           At 0.2: nothing is rebuilt while the hold lasts, and the view says for ever that it is catching up (P3, P26).
migration  A new aggregate is being filled into the view. That change was admitted, so it must also go live.
           At 0.2: it is rolled back, and apply exits with 4 (P9).
control    None of these. It passes.
"""
import random
import sys
import time
from collections import Counter

sys.dont_write_bytecode = True
from small_case import Harness, apply, background, copy, now, psycopg2, say

GRAPH = """
CREATE TABLE visits (id BIGINT PRIMARY KEY, trip INT NOT NULL, page INT NOT NULL);
CREATE MATERIALIZED VIEW pairs AS
  SELECT a.id, sum(b.page % 7) AS weight, count(*) FILTER (WHERE b.page > {0}) AS late
  FROM visits a JOIN visits b ON a.trip = b.trip GROUP BY a.id;
CREATE MATERIALIZED VIEW crawled AS SELECT count(*) FILTER (WHERE id < 0) AS n, sum(weight + late) * {1} AS total FROM pairs;
"""
CRAWLED = 8000


def write_on():
    cursor = cluster.connect(2).cursor()
    while going:
        keys = random.sample(range(100_000), 100)
        try:
            cursor.execute("INSERT INTO visits VALUES " + ",".join(f"({key},{key // 20},{random.randrange(100)})" for key in keys))
        except psycopg2.Error:
            pass
        time.sleep(0.02)


with Harness(sys.argv[1]) as harness:
    cluster, case, going, applied = harness.cluster(3), sys.argv[2], True, []
    code, output = apply(cluster, GRAPH.format(50, 1))
    assert code == 0, output
    copy(cluster, "visits", 0, 100_000)
    cluster.sql("FLUSH")
    if case == "given_up":
        background(write_on)
        time.sleep(8)
        asked = now()
        cluster.sql("FLUSH")
        assert now() - asked < 3, "this machine cannot keep the view fresh even without the crawler"
    elif case == "hold":
        code, output = apply(cluster, GRAPH.format(50, 2), "--hold")
        assert code == 0, output
    elif case == "migration":
        applying = background(lambda: applied.extend(apply(cluster, GRAPH.format(60, 1), "--cpu-share", "2%")))
        while applying.is_alive() and not cluster.sql("SELECT 1 FROM shunt.migrations WHERE phase = 'filling'"):
            time.sleep(0.1)
        assert applying.is_alive(), applied
    cluster.sql("INSERT INTO visits VALUES " + ",".join(f"({-1 - page},-1,{page % 100})" for page in range(CRAWLED)))
    began, fresh, errors, cursor = now(), False, Counter(), cluster.connect(1).cursor()
    while not fresh and now() - began < 90:
        time.sleep(0.5)
        try:
            cursor.execute("SELECT n FROM crawled")
            fresh = cursor.fetchall() == [(CRAWLED,)]
        except psycopg2.Error as error:
            if error.pgcode not in ("40001", "55000"):
                errors[f"{error.pgcode} {str(error).strip()}"] += 1
    going = False
    say(f"{'fresh' if fresh else 'NOT fresh'} after {now() - began:.0f} s; errors {dict(errors)}; last warning {cursor.connection.notices[-1:]}")
    if case == "migration":
        applying.join(300)
        say(f"apply exits with {applied[0]}: {applied[1].strip()[-250:]!r}")
sys.exit(int(not fresh or bool(errors) or applied[:1] not in ([], [0])))
