#!/usr/bin/python3
"""Usage: finished_backfill_is_redone.py LAUNCHER

A migration has two steps: a ranking of 4 million rows, and a total that reads it. The status shows the first finished and the
second under way. Two seconds later a follower is killed. This is tried three times.

Expected: the migration goes on without reading the ranking's input again (P6).
At 0.2: nothing saves a finished backfill until the next periodic checkpoint, so it starts again from its first row.
"""
import json
import sys
import time
import urllib.request

sys.dont_write_bytecode = True
from small_case import Harness, apply, background, copy, say

GRAPH = """
CREATE TABLE sales (id BIGINT PRIMARY KEY, shop INT NOT NULL, amount INT NOT NULL);
CREATE MATERIALIZED VIEW ranked AS SELECT id, shop, rank() OVER (PARTITION BY shop ORDER BY amount % {}, id) AS place FROM sales;
CREATE MATERIALIZED VIEW total AS SELECT place, sum(id) AS ids FROM ranked GROUP BY place;
"""


def status():
    request = urllib.request.Request(f"http://127.0.0.1:{cluster.port + 600 + leader}/api/vitals", b"{}", {"Content-Type": "application/json"})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10) as answer:
        return json.load(answer)["status"]


def work(migration, view, figure):
    return sum(each[figure] for each in migration["work"] + migration["unsaved_work"] if each["name"] == view)


with Harness(sys.argv[1]) as harness:
    cluster = harness.cluster(3)
    code, output = apply(cluster, GRAPH.format(7))
    assert code == 0, output
    copy(cluster, "sales", 0, 4_000_000)
    redone, kills = 0, 0
    for order in (11, 13, 17):
        leader, victim, ended = cluster.coordinator(), cluster.follower(), []
        applying = background(lambda: ended.append(apply(cluster, GRAPH.format(order), "--cpu-share", "1%", "--retain", "0", "--json")))
        finished = []
        while applying.is_alive() and not finished:
            time.sleep(0.1)
            finished = [m for m in status()["migrations"] if work(m, "ranked", "rows_written") and work(m, "total", "rows_read")]
        time.sleep(2)
        if finished and applying.is_alive():
            kills += 1
            cluster.kill(victim)
            again = False
            while applying.is_alive():
                time.sleep(0.1)
                again |= any(m["phase"] == "filling" and not work(m, "ranked", "rows_written") for m in status()["migrations"])
            cluster.start(victim)
            assert ended[0][0] in (0, 4), ended
            counted = work(json.loads(next(line for line in ended[0][1].splitlines() if line.startswith("{"))), "ranked", "rows_redone")
            say(f"the finished step {'started again' if again else 'was kept'}; history counts {counted} of its rows as redone")
            redone += again or counted > 0
            assert cluster.wait_healthy() is not None
        applying.join(300)
    assert kills, "no migration lasted long enough"
sys.exit(int(redone > 0))
