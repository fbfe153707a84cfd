"""Statements that outlive a change of the graph, and transactions that compete for the same rows."""
import io
import itertools
import random
import signal
from time import sleep

import psycopg

from .cluster import background, now, wait_until
from .record import NEVER

COLUMNS = 8
NOON, MIDNIGHT = "2024-01-01 12:34:56", "2024-01-01 00:00:00"
CUSTOMERS, ORDERS, LISTED = 200, 2000, 100
NEWEST = f"SELECT id FROM named WHERE customer IN ({', '.join(['%s'] * LISTED)}) ORDER BY id DESC LIMIT 5"


def definitions(widened):
    """The first so many columns of `times` and `deliveries` have become timestamps. The others are still dates."""
    columns = ", ".join(f"c{n} {'TIMESTAMP' if n < widened else 'DATE'}" for n in range(COLUMNS))
    shown = ", ".join(f"{'delivered_at' if n < widened else 'ordered_on'} AS c{n}" for n in range(COLUMNS))
    return f"""CREATE TABLE times (id BIGINT PRIMARY KEY, {columns});
CREATE TABLE parcels (id INT PRIMARY KEY, ordered_on DATE, delivered_at TIMESTAMP);
CREATE VIEW deliveries AS SELECT id, {shown} FROM parcels;
CREATE TABLE customers (id INT PRIMARY KEY, name TEXT);
CREATE TABLE orders (id INT PRIMARY KEY, customer INT);
CREATE VIEW named AS SELECT o.id, o.customer, c.name FROM orders o JOIN customers c ON c.id = o.customer;
"""


class Applications:
    """On each node, one sends statements with parameters, prepared or not, while their columns are widened one after another.
    Each use is recorded with what the old and the new definition would give."""

    def __init__(self, stage):
        self.stage, self.fleet, self.record = stage, stage.fleet, stage.record
        self.ids, self.stored, self.column, self.going, self.turns = itertools.count(), {}, 0, True, {}
        stage.analysts.add_sql(definitions(0))
        self.fleet.sql("INSERT INTO parcels VALUES (1, '2023-12-30', '2024-01-01 08:00'), (2, '2023-12-30', '2024-01-01 18:00');"
                       f"INSERT INTO customers SELECT n, 'c' || n FROM generate_series(0, {CUSTOMERS - 1}) n;"
                       f"INSERT INTO orders SELECT n, n % {CUSTOMERS} FROM generate_series(1, {ORDERS}) n; FLUSH")
        self.threads = [background(self.run, node) for node in self.fleet.members]

    def run(self, node):
        connection, chance = None, random.Random(f"{self.stage.seed} application {node}")
        while self.going:
            try:
                if not connection or connection.closed:
                    connection = psycopg.connect(host="127.0.0.1", port=self.fleet.port + node, user="shunt", dbname="shunt",
                                                 connect_timeout=3, sslmode="disable", autocommit=True)
                began = now()
                self.take_turn(connection, node, chance)
                self.turns[node] = began
            except psycopg.Error as error:
                errors = self.record.errors if error.sqlstate else self.record.broken_connections
                errors.append((now(), node, "application", error.sqlstate, str(error).partition("\n")[0]))
            sleep(0.1)
        if connection:
            connection.close()

    def take_turn(self, connection, node, chance):
        column = self.column

        def use(name, text, values, prepare, old, new):
            began, cursor = now(), connection.execute(text, values, prepare=prepare)
            return dict(name=f"{'a prepared' if prepare else 'a new'} {name}", node=node, column=column, began=began, ended=now(), old=old, new=new,
                        got=[row[0] for row in cursor] if cursor.description else None)
        for prepare in chance.sample([True, False], 2):
            key = next(self.ids)
            self.stored[key] = use("INSERT", f"INSERT INTO times (id, c{column}) VALUES (%s::bigint, %s)", [str(key), NOON], prepare, MIDNIGHT, NOON)
            self.record.uses.append(use("SELECT", f"SELECT id FROM deliveries WHERE c{column} >= %s", [NOON], prepare, [], [2]))
        # The plan is chosen for a list without repeats, and then meets a short list that was padded.
        customers = chance.sample(range(CUSTOMERS), LISTED if chance.random() < 0.9 else 30)
        newest = [order for order in range(ORDERS, 0, -1) if order % CUSTOMERS in customers][:5]
        self.record.uses.append(use("top five", NEWEST, list(map(str, customers + customers[-1:] * (LISTED - len(customers)))), True, newest, newest))

    def await_turns(self):
        """Until every unharmed node has been sent each statement."""
        since = now()
        wait_until(lambda: all(self.turns.get(node, 0) > since for node in set(self.fleet.members) - self.fleet.harmed), 20, pause=0.05)

    def widen(self):
        analysts, column = self.stage.analysts, self.column
        self.await_turns()
        self.record.widenings[column] = widening = dict(began=now(), ended=NEVER)
        analysts.more_sql = analysts.more_sql.replace(definitions(column), definitions(column + 1))
        analysts.create(analysts.live)
        widening["ended"] = now()

    def next_column(self):
        self.await_turns()
        self.column += 1

    def finish(self):
        self.going = False
        self.stage.finish(*self.threads)
        rows = dict(self.fleet.sql(f"FLUSH; SELECT id, coalesce({', '.join(f'c{n}::timestamp' for n in range(COLUMNS))})::text FROM times"))
        self.record.uses += [dict(use, got=rows.get(key)) for key, use in self.stored.items()]


class Rivals:
    """Two on each node share a few rows. They append a token to one, or insert it if there is none, or take it away with all its tokens."""
    ROWS = 3

    def __init__(self, stage):
        self.stage, self.record, self.tokens, self.going = stage, stage.record, itertools.count(1), True
        stage.analysts.add_sql("CREATE TABLE baskets (id INT PRIMARY KEY, tokens TEXT NOT NULL);")
        self.threads = [background(self.run, node, number) for node in stage.fleet.members for number in range(2)]

    def run(self, node, number):
        chance = random.Random(f"{self.stage.seed} rival {node} {number}")
        self.stage.clients.sessions(node, "rival", lambda cursor: self.transact(cursor, node, chance), lambda: self.going)

    def transact(self, cursor, node, chance):
        sleep(chance.uniform(0, 0.3))
        key, entry = chance.randrange(self.ROWS), dict(node=node, began=now(), put=None, taken=[], outcome="failed")
        self.record.baskets.append(entry)
        cursor.execute("BEGIN")
        if chance.random() < 0.4:
            cursor.execute(f"DELETE FROM baskets WHERE id = {key} RETURNING tokens")
            entry["taken"] = tokens_of(cursor.fetchall())
        else:
            entry["put"] = token = next(self.tokens)
            cursor.execute(f"UPDATE baskets SET tokens = tokens || ' {token}' WHERE {chance.choice(['id', 'id', 'id + 0'])} = {key}")
            if cursor.rowcount == 0:
                self.record.exercised["updates that found no row"] += 1
                sleep(chance.choice([0, 0.3]))
                if chance.random() < 0.7:
                    cursor.execute(f"INSERT INTO baskets VALUES ({key}, '{token}')")
                else:
                    cursor.copy_expert("COPY baskets FROM STDIN", io.StringIO(f"{key}\t{token}\n"))
        entry["outcome"] = "unknown"
        try:
            cursor.execute("COMMIT")
            entry["outcome"] = "acknowledged"
        except cursor.connection.Error as error:
            if error.pgcode not in (None, "40003"):
                entry["outcome"] = "failed"
            raise

    def finish(self):
        """What is left counts as taken."""
        self.going = False
        self.stage.finish(*self.threads)
        left = tokens_of(self.stage.fleet.sql("FLUSH; SELECT tokens FROM baskets"))
        self.record.baskets.append(dict(node=0, began=now(), put=None, taken=left, outcome="acknowledged", last=True))


def tokens_of(rows):
    return [int(token) for text, in rows for token in text.split()]


def statements(stage):
    """Columns are widened under prepared statements, and transactions update a row or else insert it, through a pause, a cut link, a stop and a kill."""
    fleet, _, _ = stage.open(["ranked_a"], a=4)
    applications, rivals = Applications(stage), Rivals(stage)

    def widen_under(name, excused, begin, end, **more):
        applications.await_turns()
        with stage.fault(name, *excused, **more):
            begin()
            applications.widen()
            end()
        applications.next_column()
    for _ in range(2):
        applications.widen()
        applications.next_column()
    for name, role in [("a follower", 1), ("the coordinator", 0)]:
        node = stage.roles()[role]
        widen_under(f"pause {name}", [node], lambda: fleet.freeze(node), lambda: fleet.thaw(node), safety=["P7"] * (role == 0))
    if stage.isolated:
        leader, follower, _ = stage.roles()
        widen_under("cut a follower from the coordinator", [], lambda: fleet.cut([leader], [follower]), fleet.mend, timing=["P391"])
    for how in (signal.SIGTERM, signal.SIGKILL):
        leader = stage.roles()[0]
        widen_under(f"{how.name} to the coordinator", [leader], lambda: fleet.kill(leader, how=how), lambda: fleet.start(leader))
    applications.finish()
    rivals.finish()
