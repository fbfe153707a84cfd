#!/usr/bin/python3
"""Usage: given_up_copy_overwrites.py LAUNCHER [control]

A large COPY waits behind another, and its client hangs up. Five seconds later, another client writes one of its rows.

Expected: that write stays (P2, P388).
At 0.4: the COPY commits once it has its turn, and overwrites the row. With `control` there is no COPY in front.
"""
import contextlib
import os
import socket
import sys
import time

sys.dont_write_bytecode = True
from small_case import Harness, Rows, apply, background, now, psycopg2, say

ROWS, CONTROL = 310_000, "control" in sys.argv
GRAPH = """CREATE TABLE items (id BIGINT PRIMARY KEY, effort INT NOT NULL, n BIGINT NOT NULL);
CREATE MATERIALIZED VIEW costly AS SELECT %s FROM items;
""" % ", ".join(f"sum(CASE WHEN effort > {k} THEN power({k + 2} + id / 1000000.0, 0.37) END) AS p{k}" for k in range(8))


def start_copy(first, effort):
    """Its thread and its connection, 3 s after its last row was sent."""
    connection, rows = cluster.connect(0), Rows("".join(f"{key}\t{effort}\t1\n" for key in range(first, first + ROWS)))

    def send():
        with contextlib.suppress(psycopg2.OperationalError):
            connection.cursor().copy_expert("COPY items FROM STDIN", rows, size=1 << 18)
    thread = background(send)
    while thread.is_alive() and not rows.sent:
        time.sleep(0.05)
    time.sleep(3)
    return thread, connection


with Harness(sys.argv[1]) as harness:
    cluster = harness.cluster(1)
    code, output = apply(cluster, GRAPH)
    assert code == 0, output
    front = None if CONTROL else start_copy(0, 8)[0]
    _, given_up = start_copy(ROWS, int(CONTROL))
    with socket.socket(fileno=os.dup(given_up.fileno())) as link:
        link.shutdown(socket.SHUT_RDWR)
    gone = now()
    time.sleep(5)
    cluster.sql(f"INSERT INTO items VALUES ({ROWS}, 0, 2)")
    say(f"n = 2 is acknowledged {now() - gone:.1f} s after the COPY's client has gone")
    if front:
        front.join(300)
        assert now() - gone > 6 and not front.is_alive(), "the COPY in front ended too soon, or never"
    for _ in range(15):
        if (found := cluster.sql(f"FLUSH; SELECT n FROM items WHERE id = {ROWS}")) != [(2,)]:
            break
        time.sleep(1)
    say(f"after {now() - gone:.1f} s the row has {found}")
sys.exit(int(found != [(2,)]))
