#!/usr/bin/python3
"""Usage: late_apply_removes_a_source.py LAUNCHER [control]

A follower freezes just as `apply` sends it a folder's sources, in whichever request. That apply ends on another node, and a second
one adds a source. The follower then wakes. It needs a PostgreSQL server's programs.

Expected: the second source goes on (P35, P58).
At 0.4: the late request removes it, and its view says `fresh`. With `control` the node freezes after the first apply.
"""
import contextlib
import os
import socket
import sys
import tempfile
import time

sys.dont_write_bytecode = True
from small_case import Harness, background, say

from checker.cluster import wait_until
from checker.postgres import Postgres

CONTROL = "control" in sys.argv
GRAPH = """CREATE TABLE depots (id INT PRIMARY KEY); CREATE TABLE orders (id INT PRIMARY KEY);
CREATE MATERIALIZED VIEW order_count AS SELECT count(*) AS n FROM orders;"""


def relay(listener, port, before):
    """Passes everything on, unchanged."""
    def pump(source, sink, look):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                look(data)
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_WR)
    while True:
        client, node = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        background(pump, client, node, before)
        background(pump, node, client, len)


def freeze_at_the_declaration(data):
    """Planning sends the sources too, but changes nothing."""
    if b"depots_publication" in data and any(call in data for call in (b"declare_sources", b"shunt.apply")) and not CONTROL:
        frozen.append(cluster.freeze(follower))
        time.sleep(0.1)


def apply(ports, *names):
    folder = tempfile.mkdtemp(dir=cluster.folder)
    with open(os.path.join(folder, "graph.sql"), "w") as graph, open(os.path.join(folder, "shunt.toml"), "w") as settings:
        graph.write(GRAPH)
        settings.writelines(origin.declaration([name], name, f"{name}_publication") for name in names)
    code, output = cluster.run("apply", folder, "--yes", ports=ports)
    assert code == 0, output


def counts(orders):
    return wait_until(lambda: cluster.attempt("SELECT n FROM order_count", leader) == [(orders,)], 20) is not None


with Harness(sys.argv[1]) as harness:
    origin = Postgres(harness.port + 9)
    harness.cleanups.append(origin.remove)
    for name in ("depots", "orders"):
        origin.sql(f"CREATE TABLE {name} (id INT PRIMARY KEY); INSERT INTO {name} VALUES (1); CREATE PUBLICATION {name}_publication FOR TABLE {name}")
    cluster, frozen = harness.cluster(3, memory="1g"), []
    leader, follower = cluster.coordinator(), cluster.follower()
    background(relay, socket.create_server(("127.0.0.1", harness.port + 8)), cluster.port + follower, freeze_at_the_declaration)
    cluster.sql("SELECT 1", follower)
    apply([harness.port + 8, cluster.port + leader], "depots")
    assert frozen or CONTROL, "apply did not send the sources to the follower"
    cluster.freeze(follower)
    apply([cluster.port + leader], "depots", "orders")
    assert counts(1), "the second source did not start"
    time.sleep(10)
    cluster.thaw(follower)
    time.sleep(5)
    origin.sql("INSERT INTO orders VALUES (2)")
    arrived = counts(2)
    say(f"the origin's new row arrived: {arrived}; {cluster.status().get('sources')}")
sys.exit(int(not arrived))
