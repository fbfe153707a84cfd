"""Clients that give up on a node and go on through another. What they left behind must not land on what came later."""
import io
import itertools
import os
import signal
import socket
import threading
from contextlib import contextmanager, suppress
from time import sleep

import psycopg2

from .access import STATEMENTS, outcome_of
from .clients import join
from .cluster import background, now, wait_until
from .record import NEVER

TABLE = "CREATE TABLE registers (id BIGINT PRIMARY KEY, token BIGINT NOT NULL, filler TEXT);"
HUNG_UP_SECONDS = 8  # docs/clients.md: for so long a write may still begin after its client has closed the connection.
PASSWORD = "secret"


class HeldBack(io.StringIO):
    """The rows of a COPY, whose end comes only once `ready` has returned."""

    def __init__(self, text, ready):
        super().__init__(text)
        self.ready = ready

    def read(self, size=-1):
        return super().read(size) or self.ready() or ""


def statement(last, first=None):
    def send(cursor, ready, **names):
        if first:
            cursor.execute(first.format(**names))
        ready()
        cursor.execute(last.format(**names))
    return send


def copy(filler_rows):
    def send(cursor, ready, key, token):
        text = f"{key}\t{token}\t\n" + "".join(f"{-key * filler_rows - row}\t0\t{'x' * 200}\n" for row in range(filler_rows))
        cursor.copy_expert("COPY registers FROM STDIN", HeldBack(text, ready), size=1 << 18)
    return send


INSERT = "INSERT INTO registers VALUES ({key}, {token})"
WRITES = {
    "INSERT": statement(INSERT),
    "UPDATE by key": statement("UPDATE registers SET token = {token} WHERE id = {key}"),
    "UPDATE by a scan": statement("UPDATE registers SET token = {token} WHERE id > 0 AND id + 0 = {key}"),
    "upsert": statement(INSERT + " ON CONFLICT (id) DO UPDATE SET token = EXCLUDED.token"),
    "DELETE": statement("DELETE FROM registers WHERE id = {key}"),
    "COMMIT": statement("COMMIT", first="BEGIN;" + INSERT),
    "COPY": copy(0),
    "COPY in files": copy(6_000)}


class Request:
    """Sent on a connection of its own, once `released` is set. Its entry gets `over`: from then on it cannot take effect."""

    def __init__(self, clients, node, entry, send, released):
        self.clients, self.node, self.entry, self.released = clients, node, entry, released
        self.connection, self.waiting = clients.fleet.connect(node), threading.Event()
        self.link = socket.socket(fileno=os.dup(self.connection.fileno()))
        entry.update(sent=now(), acked=NEVER, over=NEVER, failed=False)
        self.thread = background(self.run, send)

    def ready(self):
        self.waiting.set()
        self.released.wait()

    def run(self, send):
        try:
            send(self.connection.cursor(), self.ready)
            self.entry.update(acked=now(), over=now())
        except psycopg2.Error as error:
            self.clients.note(self.node, "client that gives up", error)
            if error.pgcode:
                self.entry.update(over=now(), failed=error.pgcode != "40003")
            else:
                self.entry["over"] = min(self.entry["over"], now() + HUNG_UP_SECONDS)
        finally:
            self.waiting.set()
            self.link.close()
            self.connection.close()

    def hang_up(self):
        with suppress(OSError):  # It has had its answer.
            self.link.shutdown(socket.SHUT_RDWR)


class Quitters:
    """In each round, every kind of write and a change of a user are given up at one node, and superseded at another."""

    def __init__(self, stage):
        self.stage, self.fleet, self.record = stage, stage.fleet, stage.record
        self.keys, self.tokens, self.users = itertools.count(1), itertools.count(1), itertools.count()
        stage.analysts.add_sql(TABLE)

    def insist(self, node, text, entries, **state):
        """Repeats it until it is acknowledged."""
        def acknowledged():
            released, entry = threading.Event(), dict(state)
            released.set()
            with suppress(psycopg2.OperationalError):
                request = Request(self.stage.clients, node, entry, statement(text), released)
                entries.append(entry)
                join([request.thread], 30)
            return entry.get("acked", NEVER) < NEVER
        self.record.check(["P10"], wait_until(acknowledged, 30) is not None, f"node {node} did not take {text} in 30 s")

    def overwrite(self, node, key):
        token = next(self.tokens)
        self.insist(node, INSERT.format(key=key, token=token), self.record.registers.setdefault(key, []), token=token, name="INSERT")

    def set_role(self, node, user, role):
        self.insist(node, f"ALTER USER {user} ROLE {role or 'none'}", self.record.accounts[user], name=f"the role {role}", role=role, password=PASSWORD)

    def new_user(self, node):
        user = f"quitter_{next(self.users)}"
        self.record.accounts[user] = [change := dict(name="CREATE USER", role="write", password=PASSWORD, sent=now())]
        self.fleet.sql(f"CREATE USER {user} PASSWORD '{PASSWORD}' ROLE write", node)
        change["acked"] = now()
        return user

    def write(self, node, key, name, released):
        token = next(self.tokens)
        self.record.registers[key].append(entry := dict(name=f"{name} through node {node}", token=None if name == "DELETE" else token))
        return Request(self.stage.clients, node, entry, lambda cursor, ready: WRITES[name](cursor, ready, key=key, token=token), released)

    def promote(self, node, user, released):
        self.record.accounts[user].append(entry := dict(name=f"the role admin through node {node}", role="admin", password=PASSWORD))
        return Request(self.stage.clients, node, entry, statement(f"ALTER USER {user} ROLE admin"), released)

    def use(self, connection, needs, **marks):
        began = now()
        outcome, error = outcome_of(lambda: connection().cursor().execute(STATEMENTS[needs]))
        self.record.attempts.append(dict(dict(logged_in=began), **marks, password=PASSWORD, needs=needs, began=began, ended=now(), outcome=outcome, error=error))
        self.record.exercised[f"{needs} {outcome}"] += 1

    def keep_using(self, node, user, needs, connection, logged_in, going):
        while going and not connection.closed:
            self.use(lambda: connection, needs, user=user, node=node, logged_in=logged_in, through="on an open connection")
            sleep(0.05)
        connection.close()

    def round(self, node, other, harm):
        """`harm` gives a context in which the node fails, and just before that calls its argument, which sends a third of the requests.
        The others are sent to the failed node. Half of those wait for their answer, and all the rest hang up."""
        early, late = threading.Event(), threading.Event()
        manners = [(early, True), (late, True), (late, False)]
        writes = {next(self.keys): each for each in itertools.product(WRITES, manners)}
        join([background(self.overwrite, other, key) for key in writes], 60)
        users = {self.new_user(other): manner for manner in manners}
        logged_in = now()
        logins = [(user, needs, self.fleet.connect(node, user, PASSWORD)) for user in users for needs in ("read", "write")]
        requests = [(self.write(node, key, name, released), hangs_up) for key, (name, (released, hangs_up)) in writes.items()]
        requests += [(self.promote(node, user, released), hangs_up) for user, (released, hangs_up) in users.items()]
        for request, _ in requests:
            request.waiting.wait(30)
        going = [True]
        with harm(early.set):
            late.set()
            sleep(1)
            for request, hangs_up in requests:
                if hangs_up:
                    request.hang_up()
            sleep(HUNG_UP_SECONDS + 0.5)
            join([request.thread for request, _ in requests], 4)
            join([background(self.overwrite, other, key) for key in writes] + [background(self.set_role, other, user, None) for user in users], 70)
            sleep(1.5)
            threads = [background(self.keep_using, node, *login, logged_in, going) for login in logins]
            sleep(0.5)
        going.clear()
        self.stage.finish(*threads, *[request.thread for request, _ in requests])
        self.record.exercised["requests given up"] += sum(request.entry["acked"] == NEVER for request, _ in requests)
        self.look(other)

    def look(self, node):
        """Reads every register, and logs in as every user."""
        def read():
            began, rows = now(), self.fleet.attempt("FLUSH; SELECT id, token FROM registers WHERE id > 0", node)
            if rows is not None:
                self.record.register_reads.append(dict(node=node, began=began, ended=now(), tokens=dict(rows)))
            return rows is not None
        self.record.check(["P50"], wait_until(read, 30) is not None, f"node {node} could not be read in 30 s")
        for user in [user for user in self.record.accounts if user.startswith("quitter")]:
            self.use(lambda: self.fleet.connect(node, user, PASSWORD), "read", user=user, node=node, through="at a login")


def quitters(stage):
    """Writes of every kind and changes of users are given up at a node that is paused, cut off or told to stop, and superseded at another."""
    fleet, _, _ = stage.open(["ranked_a"], a=4)
    clients = Quitters(stage)

    def round_under(name, role, begin, end):
        roles = stage.roles()
        node, other = roles[role], roles[2]

        @contextmanager
        def harm(just_before):
            with stage.fault(name, node, safety=["P7"] * (role == 0)):
                just_before()
                sleep(stage.chance.uniform(0, 0.01))
                begin(node)
                yield
                end(node)
        clients.round(node, other, harm)

    def tell_to_stop(node):
        fleet.may_exit(node)
        fleet.send(node, signal.SIGTERM)

    def start_again(node):
        fleet.processes[node].wait(30)
        fleet.start(node)
    for name, role in [("a follower", 1), ("the coordinator", 0)]:
        if stage.isolated:
            round_under(f"cut off {name}", role, lambda node: fleet.cut([node], fleet.members), lambda _: fleet.mend())
        round_under(f"pause {name}", role, fleet.freeze, fleet.thaw)
    round_under("stop the coordinator", 0, tell_to_stop, start_again)
    for node in fleet.members:
        clients.look(node)
