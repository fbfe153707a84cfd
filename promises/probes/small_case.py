"""What the short probes in this folder share: one cluster, and a watch on how soon small writes are taken and shown."""
import io
import os
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(1, os.path.join(os.path.dirname(os.path.abspath(__file__)), os.pardir))

import psycopg2

from checker.cluster import background, now, say
from checker.harness import Harness

__all__ = ["BEATS", "Harness", "Rows", "Watch", "apply", "background", "copy", "costly_views", "node_faults", "now", "psycopg2", "say", "start_large_copy"]

BEATS = """
CREATE TABLE beats (id INT PRIMARY KEY, n INT NOT NULL);
CREATE MATERIALIZED VIEW last_beat AS SELECT max(n) AS n FROM beats;
"""


def costly_views(count):
    """Running totals of `sales`, each in another order, so that none shares state."""
    return "CREATE TABLE sales (id BIGINT PRIMARY KEY, shop INT NOT NULL, amount INT NOT NULL);\n" + "".join(
        f"CREATE MATERIALIZED VIEW running_{n} AS SELECT id, sum(amount) OVER (PARTITION BY shop ORDER BY amount % {n + 3}, id) AS total"
        " FROM sales;\n" for n in range(count))


def apply(cluster, sql, *flags, timeout=300):
    folder = os.path.join(cluster.folder, f"graph-{time.monotonic_ns()}")
    os.makedirs(folder)
    with open(os.path.join(folder, "graph.sql"), "w") as file:
        file.write(sql)
    return cluster.run("apply", folder, "--yes", *flags, timeout=timeout)


def node_faults(cluster, dice):
    """Each ends by itself: a crash of the coordinator, of a follower or of all, and a pause of the coordinator."""
    def crash(*nodes):
        cluster.kill(*nodes)
        time.sleep(dice.uniform(1, 4))
        for node in nodes:
            cluster.start(node)

    def pause(node):
        cluster.freeze(node)
        time.sleep(dice.uniform(6, 10))
        cluster.thaw(node)

    return [lambda: crash(cluster.coordinator()), lambda: pause(cluster.coordinator()), lambda: crash(cluster.follower()), lambda: crash(*cluster.members)]


class Rows(io.StringIO):
    """Notes when the client has sent the last of them."""
    sent = None

    def read(self, size=-1):
        part = super().read(size)
        if not part:
            self.sent = now()
        return part


def copy(cluster, table, first, rows, node=0, source=None):
    """Rows of three columns: a key, a group of twenty, and an amount."""
    text = "".join(f"{key}\t{key // 20}\t{key * 7919 % 100}\n" for key in range(first, first + rows))
    source = source or Rows()
    source.write(text)
    source.seek(0)
    connection, began = cluster.connect(node), now()
    connection.cursor().copy_expert(f"COPY {table} FROM STDIN", source, size=1 << 18)
    connection.close()
    say(f"COPY of {rows} rows into {table} took {now() - began:.1f} s")


def start_large_copy(cluster, rows, node=0):
    """Returns its thread once a COPY into `sales` is being computed: when the status says so, or 4 s after its last row was sent."""
    source = Rows()
    loading = background(copy, cluster, "sales", 0, rows, node, source)
    while loading.is_alive() and not (source.sent and now() > source.sent + 4
                                      or "large transaction" in cluster.run("status")[1]):
        time.sleep(0.2)
    assert loading.is_alive(), "the COPY was never seen under way"
    return loading


class Watch:
    """One client writes a rising number ten times a second. Another reads it back from a view."""

    def __init__(self, cluster, node=0, write="INSERT INTO beats VALUES (0, {})", read="SELECT n FROM last_beat"):
        self.cluster, self.node, self.running = cluster, node, True
        self.began, self.acked, self.seen = now(), [], []
        self.threads = [background(self.repeat, lambda cursor: self.write(cursor, write)),
                        background(self.repeat, lambda cursor: self.read(cursor, read))]

    def repeat(self, body):
        connection = None
        while self.running:
            try:
                connection = connection if connection and not connection.closed else self.cluster.connect(self.node)
                body(connection.cursor())
            except psycopg2.Error:
                pass
            time.sleep(0.1)

    def write(self, cursor, statement):
        cursor.execute(statement.format(len(self.acked) + 1))
        self.acked.append(now())

    def read(self, cursor, statement):
        cursor.execute(statement)
        self.seen.append((now(), (cursor.fetchone() or [0])[0] or 0))

    def stop(self):
        """The longest wait for an acknowledgement, and the longest from one until a read had that write."""
        time.sleep(1)
        end, self.running = now(), False
        times = [self.began, *self.acked, end]
        gap = max(after - before for before, after in zip(times, times[1:]))
        lag = max([next((at for at, n in self.seen if n >= number), end) - acked for number, acked in enumerate(self.acked, 1)], default=0)
        say(f"longest wait to write {gap:.1f} s; longest wait to see a write {lag:.1f} s")
        return gap, lag
