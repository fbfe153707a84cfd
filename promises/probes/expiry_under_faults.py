#!/usr/bin/python3
"""Usage: expiry_under_faults.py LAUNCHER

On each of three nodes a writer adds batches of events to a table that keeps them for 20 s, and sends old batches again, as a
producer that repeats itself would. Meanwhile nodes are killed and paused, all are killed, the views, the period and the table's key change, and all clocks jump a day ahead.

Expected, at every read: the table and its totals together have each batch whole and once (P393), and all that were acknowledged (P2). No
row has gone whose period has not really passed (P392). A batch is refused only if it is that old (P394). In the end all rows expire.
"""
import glob
import io
import os
import random
import sys
import time
from datetime import datetime, timezone

sys.dont_write_bytecode = True
from small_case import Harness, apply, background, node_faults, now, psycopg2, say

from checker.cluster import wait_until

PERIOD, ROWS = 20, 200
SEED = int(os.environ.get("FAULTS_SEED", 1))


def graph(edition):
    return f"""CREATE TABLE events (id BIGINT, at TIMESTAMPTZ NOT NULL, batch INT NOT NULL, amount INT NOT NULL{", note TEXT" * (edition // 2 % 2)},
  PRIMARY KEY ({("id", "at, id", "batch, id")[edition // 3 % 3]}))
  WITH (retention = '{PERIOD + edition % 2} seconds', retention_column = at);
CREATE TABLE gone (batch INT PRIMARY KEY, events BIGINT NOT NULL, amount BIGINT NOT NULL, last TIMESTAMPTZ)
  ON EXPIRY ADD SELECT batch, count(*), sum(amount), max(at) FROM events GROUP BY batch;
CREATE VIEW all_time AS SELECT batch, sum(events) AS events, sum(amount) AS amount, extract(epoch FROM max(last)) AS last FROM (
  SELECT batch, count(*) AS events, sum(amount) AS amount, NULL::timestamptz AS last FROM events GROUP BY batch UNION ALL TABLE gone) parts GROUP BY batch;
CREATE VIEW spread AS SELECT amount % {edition + 2} AS rest, count(*) FROM events GROUP BY 1;"""


def broken(promise, what):
    breaches.append(promise)
    say(f"{promise} BROKEN: {what}")


def keep_at(node, step):
    connection = None
    while running:
        try:
            connection = connection if connection and not connection.closed else cluster.connect(node)
            step(connection.cursor())
        except psycopg2.Error:
            pass
        time.sleep(0.1)


def write(cursor):
    """A batch's rows lie 10 ms apart, so the frontier is often in the middle of one. Most repeats are of a batch near it."""
    if dice.random() < 0.3 and begun:
        aim = time.time() - PERIOD + dice.uniform(-4, 2)
        batch = min(list(begun), key=lambda each: abs(begun[each] - aim))
    else:
        batch = next(numbers)
        begun[batch] = time.time()
    text = "".join(f"{(batch * ROWS + n) * 7919 % 1_000_000_007}\t{datetime.fromtimestamp(begun[batch] + n / 100, timezone.utc)}\t{batch}\t{n}\n" for n in range(ROWS))
    try:
        cursor.copy_expert("COPY events (id, at, batch, amount) FROM STDIN", io.StringIO(text))
        acknowledged.add(batch)
    except psycopg2.errors.CheckViolation:
        refusals.append(batch)
        if begun[batch] > time.time() - PERIOD:
            broken("P394", f"batch {batch} was refused at the age of {time.time() - begun[batch]:.1f} s")


def read(cursor):
    owed = set(acknowledged)
    cursor.execute("FLUSH")
    cursor.execute("TABLE all_time")
    rows = cursor.fetchall()
    for batch, events, amount, last in rows:
        if (events, amount) != (ROWS, ROWS * (ROWS - 1) // 2):
            broken("P393", f"batch {batch} has {events} events, of {amount} in all")
        if last is not None and last > time.time() - PERIOD:
            broken("P392", f"a row of batch {batch} has expired at the age of {time.time() - float(last):.1f} s")
    if lost := owed - {row[0] for row in rows}:
        broken("P2", f"the batches {sorted(lost)} are lost")
    reads.append(now())


def change():
    while running:
        code, _ = apply(cluster, graph(len(editions) + 1), "--allow-data-loss", timeout=60)
        editions.extend([code] * (code == 0))
        time.sleep(3)


def set_clocks(offset):
    with open(clock + ".new", "w") as file:
        file.write(offset)
    os.rename(clock + ".new", clock)
    say(f"all clocks are at {offset}")


with Harness(sys.argv[1]) as harness:
    dice, numbers, running = random.Random(SEED), iter(range(1 << 30)), True
    begun, acknowledged, refusals, reads, editions, breaches = {}, set(), [], [], [], []
    clock, plain = os.path.join(harness.folder, "clock"), harness.launcher
    set_clocks("+0")
    harness.launcher = os.path.join(harness.folder, "shunt")
    with open(os.open(harness.launcher, os.O_WRONLY | os.O_CREAT, 0o755), "w") as script:
        script.write(f"""#!/bin/sh
[ "$1" != node ] || export LD_PRELOAD={glob.glob("/usr/lib/*/faketime/libfaketime.so.1")[0]} FAKETIME_TIMESTAMP_FILE={clock} \\
  FAKETIME_CACHE_DURATION=1 FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 NO_FAKE_STAT=1
exec "{plain}" "$@"
""")
    cluster = harness.cluster(3, memory="1g")
    code, output = apply(cluster, graph(0))
    assert code == 0, output
    assert wait_until(lambda: cluster.status()["expiry"]["tables"][0].get("frontier"), 20) is not None
    clients = [background(keep_at, node, step) for node in cluster.members for step in (write, read)] + [background(change)]
    time.sleep(PERIOD)

    faults = node_faults(cluster, dice)
    for offset in "+0", "+1d":
        set_clocks(offset)
        time.sleep(12)
        dice.shuffle(faults)
        for fault in faults:
            fault()
            assert cluster.wait_healthy() is not None
            time.sleep(dice.uniform(0, 4))
    assert cluster.status()["expiry"]["held_back_seconds"] > 86_000, "the nodes did not see their clocks jump"
    assert "confirm-expiry" in cluster.run("status")[1]
    set_clocks("+0")
    time.sleep(14)
    running = False
    for client in clients:
        client.join()

    code, output = cluster.run("confirm-expiry", "--yes")
    assert code == 0, output
    if wait_until(lambda: cluster.attempt("SELECT count(*) FROM events") == [(0,)], PERIOD + 30) is None:
        broken("P392", "rows that are due have not expired")
    read(cluster.connect(0).cursor())
    if (verdict := cluster.run("verify"))[0]:
        broken("P393", verdict[1])
    say(f"seed {SEED}: {len(acknowledged)} batches, {len(refusals)} refused repeats, {len(reads)} reads, {len(editions)} changes, {len(breaches)} breaches")
    assert breaches or (refusals and editions), "no repeat was refused, or no change went through"
sys.exit(int(bool(breaches)))
