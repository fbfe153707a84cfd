"""A cluster with credentials, whose users change while nodes fail, and which strangers try."""
import base64
import http.client
import itertools
import json
import os
import resource
import socket
import ssl
import subprocess
import urllib.error
import urllib.request
from time import sleep

import psycopg2

from .cluster import background, now
from .fleet import Fleet
from .record import NEVER

SECRET = "Secret-of-"  # Every password that the scenario sets begins so.
STATEMENTS = dict(read="SELECT count(*) FROM rates", write="INSERT INTO archive VALUES (1)",
                  migrate="CALL shunt.prior()", admin="DROP USER IF EXISTS nobody")
REFUSALS = ("42501", "28P01", "28000")


class SecuredFleet(Fleet):
    def __init__(self, harness, *arguments):
        super().__init__(harness, *arguments)
        self.secrets = os.path.join(harness.folder, "credentials")
        subprocess.run([self.launcher, "credentials", self.secrets, "127.0.0.1"], check=True, stdout=subprocess.DEVNULL)
        with open(os.path.join(self.secrets, "password")) as file:
            self.password = file.read().strip()
        authority = os.path.join(self.secrets, "ca.crt")
        self.tls = ssl.create_default_context(cafile=authority)
        os.environ.update(PGPASSWORD=self.password, PGSSLMODE="verify-full", PGSSLROOTCERT=authority)

    def command(self, node):
        return [*super().command(node), "--credentials", os.path.join(self.secrets, "127.0.0.1")]

    def connect(self, node, user="shunt", password=None, **more):
        connection = psycopg2.connect(host="127.0.0.1", port=self.port + node, user=user, password=password or self.password,
                                      dbname="shunt", connect_timeout=5, gssencmode="disable", **more)
        connection.autocommit = True
        return connection

    def call_console(self, node, name, body, seconds, user="shunt", password=None, **headers):
        if user:
            headers["Authorization"] = "Basic " + base64.b64encode(f"{user}:{password or self.password}".encode()).decode()
        request = urllib.request.Request(f"https://127.0.0.1:{self.port + 600 + node}/api/{name}", json.dumps(body).encode(),
                                         {"Content-Type": "application/json", **headers})
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.tls))
        return opener.open(request, timeout=seconds)


def outcome_of(action):
    """Whether it was allowed, refused or unavailable, and the error."""
    try:
        action()
        return "allowed", ""
    except psycopg2.Error as error:  # A failed login has no SQLSTATE here.
        refused = error.pgcode in REFUSALS or "password authentication failed" in str(error)
        return "refused" if refused else "unavailable", f"{error.pgcode} {str(error).strip()[:200]}"
    except urllib.error.HTTPError as error:
        return "refused" if error.code in (401, 403) else "unavailable", str(error)
    except (OSError, http.client.HTTPException) as error:
        return "unavailable", str(error)


class Users:
    """One user after another is created, changed and dropped. After each change it logs in at every node, and it keeps its connections."""

    def __init__(self, stage):
        self.stage, self.fleet, self.record, self.going = stage, stage.fleet, stage.record, True

    def run(self):
        for number in itertools.count():
            user, first, second = f"user_{number}", f"{SECRET}{number}a", f"{SECRET}{number}b"
            self.record.accounts[user], living = [], [True]
            for name, statement, role, password, tried, stays in [
                    ("CREATE USER", f"CREATE USER {user} PASSWORD '{first}' ROLE write", "write", first, [first], True),
                    ("a higher role", f"ALTER USER {user} ROLE admin", "admin", first, [first], False),
                    ("a lower role", f"ALTER USER {user} ROLE read", "read", first, [first], False),
                    ("a new password", f"ALTER USER {user} PASSWORD '{second}'", "read", second, [first, second], True),
                    ("DROP USER", f"DROP USER {user}", None, None, [second], False)]:
                if not (self.going and self.stage.clients.writing and self.change(user, statement, name=name, role=role, password=password)):
                    break
                for node, each in itertools.product(self.fleet.members, tried):
                    background(self.visit, node, user, each, living if stays and each == password else [])
                sleep(2.5)
            living.clear()
            if not (self.going and self.stage.clients.writing):
                return

    def change(self, user, statement, **state):
        """One that fails may yet take effect, so it is the user's last."""
        self.record.accounts[user].append(change := dict(state, sent=now(), acked=NEVER))
        node = self.stage.chance.choice([node for node in self.fleet.members if node not in self.fleet.harmed] or self.fleet.members)
        if self.fleet.attempt(statement, node) is None:
            sleep(1)
            return False
        change["acked"] = now()
        return True

    def attempt(self, action, **marks):
        began = now()
        outcome, error = outcome_of(action)
        self.record.attempts.append(dict(dict(logged_in=began), **marks, began=began, ended=now(), outcome=outcome, error=error))
        self.record.exercised[f"{marks['needs']} {outcome}"] += 1

    def visit(self, node, user, password, living):
        who, connections, logged_in = dict(node=node, user=user, password=password), [], now()

        def log_in():
            connections.append(self.fleet.connect(node, user, password))
            connections[-1].cursor().execute(STATEMENTS["read"])
        self.attempt(log_in, **who, needs="read", through="at a login")
        self.attempt(lambda: self.fleet.call_console(node, "history", {}, 5, user, password).close(), **who, needs="read", through="in the console")
        if connections and living:
            outcome_of(lambda: (log_in(), connections[1].cursor().execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")))
        last_round = False
        while not last_round:
            last_round = not living
            for needs in STATEMENTS:
                for connection, through, role in zip(connections, ("on an open connection", "in an open transaction"), (needs, "read")):
                    if not connection.closed:
                        self.attempt(lambda: connection.cursor().execute(STATEMENTS[role]), **who, logged_in=logged_in, needs=role, through=through)
                sleep(0.15)
        for connection in connections:
            connection.close()


def strangers(stage):
    """What must be refused to someone without a login, a certificate or a role."""
    fleet, record = stage.fleet, stage.record

    def refused(promise, name, action):
        record.check([promise], outcome_of(action)[0] != "allowed", f"{name} was allowed")

    def greet_as_a_peer():
        with fleet.tls.wrap_socket(socket.create_connection(("127.0.0.1", fleet.port + 300), 5), server_hostname="127.0.0.1") as link:
            try:
                if not link.recv(1):
                    raise OSError("closed")
            except TimeoutError:
                pass
    refused("P61", "a peer without a certificate", greet_as_a_peer)
    refused("P61", "SQL in the clear", lambda: fleet.connect(0, sslmode="disable"))
    refused("P60", "the console without a login", lambda: fleet.call_console(0, "history", {}, 5, user=None))
    refused("P65", "a call from another site", lambda: fleet.call_console(0, "history", {}, 5, Origin="https://example.com"))
    page = http.client.HTTPSConnection("127.0.0.1", fleet.port + 600, context=fleet.tls)
    page.request("GET", "/")
    record.check(["P65"], "frame-ancestors 'none'" in page.getresponse().getheader("Content-Security-Policy", ""), "the page may be framed")
    open_node = subprocess.run([fleet.launcher, "node", "--dir", os.path.join(fleet.folder, "open"), "--id", "0", "--listen", "0.0.0.0",
                                "--peers", f"127.0.0.1:{fleet.port + 7}", "--first-start"], capture_output=True, text=True, timeout=60)
    record.check(["P61"], open_node.returncode and "credentials" in open_node.stderr, f"a node beyond loopback: {open_node.stderr[-200:]}")

    fleet.sql(f"CREATE USER guest PASSWORD '{SECRET}guest' ROLE write")
    for arguments in (["apply", stage.analysts.folder({}), "--yes", "--allow-mass-drop"], ["revert", "--yes"], ["add-node", "127.0.0.1:1"],
                      ["backup", os.path.join(fleet.folder, "stolen")], ["upgrade", "--finish"]):
        ended = subprocess.run([fleet.launcher, *arguments, "--url", fleet.url().replace("shunt@", "guest@")], capture_output=True, text=True,
                               env=dict(os.environ, PGPASSWORD=f"{SECRET}guest"), timeout=60)
        record.check(["P60"], ended.returncode == 1 and "role" in ended.stderr, f"a writer's {arguments[0]}: {ended.returncode} {ended.stderr[-200:]}")
    def draw(boxes, long_links):
        links = [(box, box + 1) for box in range(boxes - 1)] + [(link % 50, boxes - 1 - link // 50) for link in range(long_links)]
        sketch = dict(widths=[50] * boxes, height=20, links=[{"from": start, "to": end} for start, end in links])
        return outcome_of(lambda: fleet.call_console(2, "draw", sketch, 90, "guest", f"{SECRET}guest").close())
    record.check(["P60"], (small := draw(10, 0))[0] == "allowed", f"a small sketch was not drawn: {small}")
    record.check(["P30"], (large := draw(1500, 2500))[0] == "allowed" or "HTTP Error 400" in large[1], f"a large sketch was neither drawn nor refused: {large}")
    guesses = [outcome_of(lambda: fleet.connect(1, "guest", f"{SECRET}guess-{number}"))[1] for number in range(25)]
    judged = sum("password authentication failed" in error for error in guesses)
    record.check(["P63"], 0 < judged < 20, f"{judged} of 25 guesses in a row were judged: {guesses[-1]}")


def flood(stage, seconds):
    """From another address, holds idle connections to every port of every node, and sends noise on some."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    held, end = [], now() + seconds
    ports = [stage.fleet.port + offset + node for offset in (0, 300, 600) for node in stage.fleet.members]
    while now() < end:
        for port in ports * 20:
            try:
                held.append(socket.create_connection(("127.0.0.1", port), 0.2, source_address=("127.0.0.2", 0)))
                if len(held) % 10 == 0:
                    held[-1].send(os.urandom(200))
            except OSError:
                pass
        while len(held) > 6000:
            held.pop(0).close()
        stage.record.exercised["rounds of strangers"] += 1
        sleep(0.3)
    for connection in held:
        connection.close()


def access(stage):
    """Users are created, changed and dropped while nodes are killed, paused, cut off and put back. Strangers guess, and flood the ports."""
    fleet, _, _ = stage.open(["ranked_a"], new_fleet=SecuredFleet, a=4)
    users = Users(stage)
    changing = background(users.run)
    with stage.phase("strangers try their luck"):
        strangers(stage)
    with stage.phase("strangers flood every port", timing=["P63"]):
        flood(stage, 15)
    leader = stage.roles()[0]
    with stage.fault("pause the coordinator", leader, safety=["P7"]):
        fleet.freeze(leader)
        sleep(14)
        fleet.thaw(leader)
    for name, role in [("a follower", 1), ("the coordinator", 0)] * stage.isolated:
        node = stage.roles()[role]
        with stage.fault(f"cut off {name}", node):
            fleet.cut([node], fleet.members)
            sleep(15)
            fleet.mend()
    node = stage.roles()[1]
    with stage.fault("a follower returns with an old disk", node, safety=["P13"]):
        fleet.copy_disk(node)
        sleep(8)
        fleet.kill(node)
        fleet.put_disk_back(node)
        fleet.start(node)
    stage.crash("kill all", *fleet.members, down=0)
    sleep(6)
    users.going = False
    stage.finish(changing)
    texts = [open(fleet.log_file(node), errors="replace").read() for node in fleet.members] + [each["error"] for each in stage.record.attempts]
    stage.record.check(["P62"], not any(SECRET in text or fleet.password in text for text in texts), "a password is in a log or an error")
