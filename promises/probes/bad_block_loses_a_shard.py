#!/usr/bin/python3
"""Usage: bad_block_loses_a_shard.py LAUNCHER NODES

One byte of a shard's largest file reads wrongly for one run of its node, and is right again afterwards. With three nodes it is
another block on each, so that every row is sound on two.

Expected: reads may fail meanwhile, but give no wrong count. Once the bytes are right again, a restart brings every row back (P2).
At 0.2, whose files were RocksDB's: a node deleted its replica at the first bad block, even if that was the last.
"""
import glob
import os
import sys
import time

sys.dont_write_bytecode = True
from small_case import Harness, apply, say

from checker.cluster import wait_until

NODES, ROWS = int(sys.argv[2]), 60_000
RIGHT = [(ROWS, 32 * ROWS)]


def flip(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 1]))


def count():
    return cluster.attempt("SELECT count(note), sum(length(note)) FROM t")


with Harness(sys.argv[1]) as harness:
    cluster = harness.cluster(NODES, memory="1g", shards=3)
    code, output = apply(cluster, "CREATE TABLE t (id INT PRIMARY KEY, note TEXT);")
    assert code == 0, output
    cluster.sql(f"INSERT INTO t SELECT i, md5(CAST(i AS TEXT)) FROM generate_series(1, {ROWS}) i")
    time.sleep(12)
    cluster.kill(*cluster.members)
    flipped = []
    for node in cluster.members:
        path = max(glob.glob(cluster.node_folder(node) + "/shards/shard-0/*.runs"), key=os.path.getsize)
        offset = os.path.getsize(path) * (node + 1) // 6
        flip(path, offset)
        flipped.append((os.open(path, os.O_RDONLY), offset))  # The descriptor follows the file if it is moved, and does not keep it in the folder.
        cluster.start(node)
    time.sleep(10)
    meanwhile = []
    for _ in range(NODES + 1):
        meanwhile.append(count())
        time.sleep(2)
    say(f"with the bad byte: {meanwhile}")
    cluster.kill(*cluster.members)
    logs = "".join(open(cluster.log_file(node), errors="replace").read() for node in cluster.members)
    assert "damaged" in logs, "no node met its bad byte"
    for descriptor, offset in flipped:
        flip(f"/proc/self/fd/{descriptor}", offset)
    for node in cluster.members:
        cluster.start(node)
    back = wait_until(lambda: count() == RIGHT, 40) is not None
    say(f"with every byte right again: {count()}")
sys.exit(int(not back or any(answer not in (None, RIGHT) for answer in meanwhile)))
