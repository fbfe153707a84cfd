#!/usr/bin/python3
"""Usage: tables_under_faults.py LAUNCHER

On each of three nodes a writer adds a row and deletes its 50th last, in one transaction. Another now and then writes a row that is too large for
a SMALLINT, or has another's serial number. Meanwhile the table gets other keys and types, is split and merged, and nodes are killed and paused.

Expected, at every read: each writer has its last 50 rows once (P395), with all that were acknowledged (P2), and the rows that nobody
writes have all their values (P395). No version is live beside a row that does not fit it, and a rollback names the row (P396).
"""
import os
import random
import sys
import time
from collections import Counter

sys.dont_write_bytecode = True
from small_case import Harness, apply, background, node_faults, psycopg2, say

KEPT, STILL, MILLION = 50, 30_000, 1_000_000
SEED = int(os.environ.get("FAULTS_SEED", 1))
KINDS = dict(key=("id", "writer, id", "serial"), id=("INT", "TEXT"), amount=("BIGINT", "SMALLINT NOT NULL"), split=(False, True))


def graph(key, id, amount, split):
    tables = f"CREATE TABLE sales /* merged with notes */ (id {id}, writer INT, serial INT, amount {amount}{', note INT' * (not split)}, PRIMARY KEY ({key}));"
    if split:
        tables += f"CREATE TABLE notes /* split from sales */ (id {id} PRIMARY KEY, note INT);"
    return f"""{tables}
CREATE VIEW summary AS SELECT writer, count(*) AS n, max(id::int) AS last, sum(id::int) AS ids, max(amount) AS most, sum(note) AS notes, '{amount}' AS edition
  FROM sales {'LEFT JOIN notes USING (id)' * split} GROUP BY writer;"""


def broken(promise, what):
    breaches.append(promise)
    say(f"{promise} BROKEN: {what}")


def keep_at(node, step):
    connection = None
    while running:
        try:
            connection = connection if connection and not connection.closed else cluster.connect(node)
            step(connection.cursor(), node + 1)
        except psycopg2.Error:
            if connection:
                connection.close()
        time.sleep(0.02)


def write(cursor, writer):
    """A write whose outcome is unknown is sent again."""
    key = writer * MILLION + acknowledged[writer]
    cursor.execute(f"""BEGIN; INSERT INTO sales (id, writer, serial, amount) VALUES ('{key}', {writer}, {key}, 1);
        DELETE FROM sales WHERE id = '{key - KEPT}' AND writer = {writer} AND serial = {key - KEPT}; COMMIT""")
    acknowledged[writer] += 1


def spoil(cursor, _):
    time.sleep(dice.uniform(2, 8))
    try:
        cursor.execute(f"INSERT INTO sales (id, writer, serial, amount) VALUES ('-1', -1, -1, {dice.choice((1, 40000))}), ('-2', -1, -1, 1)")
        time.sleep(dice.uniform(0, 2))
    finally:
        cursor.execute("DELETE FROM sales WHERE writer = -1")


def read(cursor, _):
    owed = Counter(acknowledged)
    cursor.execute("FLUSH")
    cursor.execute("TABLE summary")
    rows = {row[0]: row[1:] for row in cursor.fetchall()}
    for writer, (count, last, ids, most, notes, edition) in rows.items():
        if most > 32767 and edition != "BIGINT":
            broken("P396", f"a column of {edition} holds {most}")
        wanted = range(STILL) if writer == 0 else range(max(writer * MILLION, last - KEPT + 1), last + 1)
        if writer >= 0 and (count, ids, notes) != (len(wanted), sum(wanted), sum(wanted) if writer == 0 else None):
            broken("P395", f"writer {writer} has {count} rows up to {last}, whose keys add up to {ids} and notes to {notes}")
    for writer, count in (owed + Counter([0])).items():
        if writer not in rows or rows[writer][1] < writer * MILLION + count - 1:
            broken("P2", f"writer {writer} has written {count} rows, and has {rows.get(writer)}")
    outcomes["reads"] += 1
    time.sleep(0.1)


def change():
    """A change whose outcome is unknown is applied again. Keys that are merged must be of one type, so `id` changes only in a whole table."""
    live = {kind: forms[0] for kind, forms in KINDS.items()}
    while running:
        kind = dice.choice([kind for kind in KINDS if not (kind == "id" and live["split"])])
        wanted = live | {kind: dice.choice([form for form in KINDS[kind] if form != live[kind]])}
        code = None
        while code not in (0, 4):
            code, output = apply(cluster, graph(**wanted), "--allow-data-loss")
            assert code not in (2, 3), output
        if code == 4 and "fails on the row (" not in output:
            broken("P396", output)
        live = live if code else wanted
        outcomes["rolled back" if code else kind] += 1


with Harness(sys.argv[1]) as harness:
    dice, running = random.Random(SEED), True
    acknowledged, outcomes, breaches = Counter(), Counter(), []
    cluster = harness.cluster(3, memory="1g")
    code, output = apply(cluster, graph(*(forms[0] for forms in KINDS.values())))
    assert code == 0, output
    cluster.sql(f"INSERT INTO sales SELECT i, 0, i, 1, i FROM generate_series(0, {STILL - 1}) i")
    changer = background(change)
    clients = [background(keep_at, node, step) for node in cluster.members for step in (write, read)] + [background(keep_at, 0, spoil)]

    faults = 2 * node_faults(cluster, dice)
    dice.shuffle(faults)
    for fault in faults:
        time.sleep(dice.uniform(8, 16))
        fault()
        assert cluster.wait_healthy() is not None
    assert changer.is_alive(), "a change was refused"
    running = False
    for client in [changer, *clients]:
        client.join()

    read(cluster.connect(0).cursor(), 0)
    if (verdict := cluster.run("verify"))[0]:
        broken("P395", verdict[1])
    say(f"seed {SEED}: {acknowledged.total()} writes, {dict(outcomes)}, {len(breaches)} breaches")
    assert breaches or sum(outcomes[kind] for kind in KINDS) >= 4, "too few changes went through"
sys.exit(int(bool(breaches)))
