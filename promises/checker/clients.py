"""Writers and readers, on every node."""
import io
import itertools
import os
import random
import threading
import time
from collections import defaultdict

import psycopg2

from . import graph
from .cluster import background, now, say
from .record import NEVER

GROUPS_PER_WRITER = 500
FIRST_FREE_GROUP = 1000 * graph.PERIOD


class Clients:
    def __init__(self, fleet, record, seed):
        self.fleet, self.record, self.seed = fleet, record, seed
        self.domains = sorted(record.periods)
        self.lane_numbers, self.lock = itertools.count(1), threading.Lock()
        self.next_group, self.heavy = FIRST_FREE_GROUP, None
        self.writing = self.reading = True
        self.writers, self.readers = [], []
        self.unowned = {d: random.Random(seed).sample(range(1, count * graph.PERIOD + 1), count * graph.PERIOD)
                        for d, count in record.periods.items()}

    def load(self):
        cursor = self.fleet.connect(0).cursor()
        cursor.execute("INSERT INTO rates VALUES " + ",".join(f"({key},{graph.rate(key)})" for key in range(graph.RATES)))
        for domain, periods in self.record.periods.items():
            cursor.execute(f"INSERT INTO counters_{domain} VALUES (0, 0), (1, 0), (2, 0)")
            for first in range(0, periods, 5):
                text = graph.copy_text(1 + first * graph.PERIOD, min(5, periods - first) * graph.PERIOD)
                cursor.copy_expert(f"COPY items_{domain} FROM STDIN", io.StringIO(text))
        cursor.execute("FLUSH")
        cursor.connection.close()

    def start(self):
        self.record.began = now()
        for node in self.fleet.members:
            self.start_on(node)
        if len(self.domains) > 1:
            self.writers.append(background(Writer(self, self.fleet.members[-1], self.domains, "ingest").run))
        background(self.time_ourselves)

    def start_on(self, node):
        for domain in self.domains:
            self.writers.append(background(Writer(self, node, [domain], "ingest").run))
        self.writers.append(background(Writer(self, node, [self.domains[node % len(self.domains)]], "session").run))
        for family in self.record.families:
            self.watch(node, family, "sum")
        self.readers.append(background(self.browse, node))

    def time_ourselves(self):
        while self.reading:
            before = now()
            time.sleep(0.2)
            self.record.stall = max(self.record.stall, now() - before - 0.2)
            self.record.load = max(self.record.load, os.getloadavg()[0])

    def finish(self):
        """Stops the clients, and then reads every row of everything from each node."""
        self.record.writers_stopped, self.writing = now(), False
        join(self.writers, 20)
        time.sleep(1)
        self.record.ended, self.reading = now(), False
        join(self.readers, 10)
        set_aside = {view for group in self.fleet.vitals.get("set_aside", []) for view in group["views"]}  # Blamed on P26 already.
        wanted = [[(f"items_{domain}", "scan"), (f"items_{domain}", "counter")] for domain in self.domains] + [
            [(family, "sum"), (family, "scan")] for family in self.record.families if family not in set_aside]
        done = set()

        def read_all(node):
            def body(cursor):
                flushed = self.flush(cursor)
                for parts in wanted:
                    self.read(cursor, node, parts, flushed=flushed, last=True)
                done.add(node)
            self.sessions(node, "reader", body, lambda: node not in done and now() < self.record.ended + 90)
        join([background(read_all, node) for node in self.fleet.members], 100)
        for node in self.fleet.members:
            self.record.check(["P2", "P50"], node in done, f"node {node} could not be read within 90 s of the end")

    def sessions(self, node, who, body, going):
        """Runs the body again and again. The connection is kept for as long as it lives."""
        connection = None
        while going() and node in self.fleet.members:
            try:
                connection = connection if connection and not connection.closed else self.fleet.connect(node)
                body(connection.cursor())
            except psycopg2.Error as error:
                self.note(node, who, error)
                time.sleep(0.2)
                try:
                    if connection and connection.get_transaction_status() != psycopg2.extensions.TRANSACTION_STATUS_IDLE:
                        connection.cursor().execute("ROLLBACK")
                except psycopg2.Error:
                    connection.close()
        if connection:
            connection.close()

    def note(self, node, who, error):
        errors = self.record.errors if error.pgcode else self.record.broken_connections
        errors.append((now(), node, who, error.pgcode, str(error).partition("\n")[0]))

    # Reading

    def statement(self, cursor, wanted):
        del cursor.connection.notices[:]
        cursor.execute(" UNION ALL ".join(graph.query(*part) for part in wanted))
        rows = defaultdict(list)
        for family, how, *row in cursor.fetchall():
            rows[family, how].append(tuple(row))
        warned = any("catching up" in notice for notice in cursor.connection.notices)
        return [dict(family=family, how=how, rows=rows[family, how], warned=warned) for family, how in wanted]

    def read(self, cursor, node, wanted, **marks):
        read = dict(node=node, began=now(), **marks)
        try:
            read.update(parts=self.statement(cursor, wanted), ended=now())
        except psycopg2.Error as error:
            if error.pgcode == "55000":
                self.record.reads.append(dict(read, ended=now(), parts=[], refused=[family for family, _ in wanted]))
            raise
        self.record.reads.append(read)

    def flush(self, cursor):
        """The time before which all acknowledged writes are now owed, if the cluster did not warn."""
        del cursor.connection.notices[:]
        began = now()
        cursor.execute("FLUSH")
        # A view that it does not wait for is excused only by a warning of the read itself.
        return -NEVER if any("does not wait for" not in notice for notice in cursor.connection.notices) else began

    def watch(self, node, family, *hows):
        def body(cursor):
            self.read(cursor, node, [(family, how) for how in hows], stream=(node, family, *hows))
            time.sleep(0.3)
        self.record.streams.append((node, family, *hows))
        self.readers.append(background(self.sessions, node, "reader", body, lambda: self.reading))

    def browse(self, node):
        chance, families = random.Random(f"{self.seed} reader {node}"), self.record.families

        def body(cursor):
            some = chance.sample(families, chance.randint(min(2, len(families)), len(families)))
            items, pick = "items_" + graph.domain_of(some[0]), chance.random()
            wanted = [(family, "sum") for family in some] + [(items, "counter")]
            if pick < 0.45:
                self.read(cursor, node, wanted)
            elif pick < 0.55:
                self.read(cursor, node, [(some[0], "sum"), (some[0], "scan")])
            elif pick < 0.6:
                self.read(cursor, node, wanted + [(items, "scan")])
            elif pick < 0.7:
                self.read(cursor, node, [(some[0], "sum")], flushed=self.flush(cursor))
            else:
                self.repeatable_read(cursor, node, wanted + [(some[0], "sum")], chance)
            time.sleep(0.3)
        self.sessions(node, "reader", body, lambda: self.reading)

    def repeatable_read(self, cursor, node, wanted, chance):
        read = dict(node=node, began=now(), parts=[], repeatable=True)
        cursor.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
        try:
            for part in wanted:
                read["parts"] += self.statement(cursor, [part])
                time.sleep(chance.choice([0, 0, 0.1, 0.4]))
        finally:
            if read["parts"]:
                self.record.reads.append(dict(read, ended=now()))
        cursor.execute("COMMIT")

    # Writing

    def new_lane(self):
        lane = next(self.lane_numbers)
        self.record.lanes[lane] = []
        return lane

    def free_groups(self, count):
        with self.lock:
            first = self.next_group
            self.next_group += (count // graph.PERIOD + 2) * graph.PERIOD
        return first

    def transact(self, cursor, lane, send, **entry):
        """`send` commits. `changes` has, for each domain, (how many such groups, group, state before, state after)."""
        entry.update(lane=lane, sent=now(), acked=NEVER, ended=NEVER, outcome="unknown")
        self.record.lanes[lane].append(entry)
        try:
            send()
            entry.update(outcome="acknowledged", acked=now())
        except psycopg2.Error as error:
            if error.pgcode not in (None, "40003") and not cursor.connection.closed:
                entry["outcome"] = "failed"
            entry["error"] = f"{error.pgcode} {str(error).strip()[:200]}"
            raise
        finally:
            entry["ended"] = now()

    def count(self, cursor, statement, expected, node):
        del cursor.connection.notices[:]
        cursor.execute(statement)
        self.record.check(["P22"], cursor.rowcount == expected, f"node {node}: {statement[:40]}... counted {cursor.rowcount} rows,"
                          f" not {expected}; {[notice.strip()[:150] for notice in cursor.connection.notices]}")

    def heavy_write(self, node, domain, rows=8000):
        """One small INSERT, of a group that the self-join pairs with itself. The next call deletes that group again."""
        undo, self.heavy = self.heavy, None
        lane, grp = undo or (self.new_lane(), self.free_groups(rows))
        state = (None, tuple((pos, pos * 7 % 100 + 1, 1) for pos in range(rows)))
        if undo:
            statement = f"DELETE FROM items_{domain} WHERE id IN ({','.join(str(grp * graph.SLOTS + pos) for pos in range(rows))})"
        else:
            statement = f"INSERT INTO items_{domain} VALUES " + ",".join(f"({grp * graph.SLOTS + pos},{grp},{pos},{amount},1)"
                                                                        for pos, amount, _ in state[1])
        seq, change = (2, (1, grp, state, graph.EMPTY)) if undo else (1, (1, grp, graph.EMPTY, state))
        say(f"heavy {statement[:6]} through node {node}")
        if self.once(node, "heavy", lambda cursor: self.transact(
                cursor, lane, lambda: cursor.execute(f"BEGIN; {statement}; INSERT INTO items_{domain} VALUES {marker(lane, seq)}; COMMIT"),
                seq=seq, node=node, who="heavy", changes={domain: [change]})) and not undo:
            self.heavy = lane, grp

    def archive(self, node, rows=2_000_000):
        """Rows that no view reads, and that so cost next to nothing."""
        text = io.StringIO("\n".join(map(str, range(rows))) + "\n")
        self.once(node, "large", lambda cursor: cursor.copy_expert("COPY archive FROM STDIN", text, size=1 << 18))

    def once(self, node, who, body):
        connection = None
        try:
            connection = self.fleet.connect(node)
            body(connection.cursor())
            return True
        except psycopg2.Error as error:
            self.note(node, who, error)
            say(f"{who} through node {node}: {error.pgcode} {str(error).strip()[:150]!r}")
            return False
        finally:
            if connection:
                connection.close()


class Writer:
    """Changes groups of its own, among those that were there at the start. `ingest` writes blindly, in one message.
    `session` goes a statement at a time, checks row counts, adds to a shared counter, and reads its own writes."""

    def __init__(self, clients, node, domains, who):
        self.clients, self.node, self.domains, self.who = clients, node, domains, who
        self.name = f"{who} to {'+'.join(domains)} on node {node}"
        self.chance = random.Random(f"{clients.seed} {self.name}")
        self.groups = {d: {grp: graph.first_state(grp) for grp in [clients.unowned[d].pop() for _ in range(GROUPS_PER_WRITER)]}
                       for d in domains}
        self.lane, self.connection, self.recent = clients.new_lane(), None, []

    def run(self):
        self.clients.sessions(self.node, self.who, self.write, lambda: self.clients.writing)

    def draw(self, domain, seq):
        """New states for a few groups, the statements that make them, and the rows that the DELETE will find."""
        chance, groups = self.chance, self.groups[domain]
        picked = set(chance.sample(list(groups), 4)) | {grp for grp in self.recent if grp in groups and chance.random() < 0.3}
        changes, rows, keys, tags, found = [], [marker(self.lane, seq)], [], [], 0
        for grp in picked:
            tag, held = groups[grp][0], {row[0]: row for row in groups[grp][1]}
            slots = chance.sample(range(26), 6)
            for pos in slots[:4]:
                held[pos] = (pos, chance.randint(1, 100), seq)
                rows.append(f"({grp * graph.SLOTS + pos},{grp},{pos},{held[pos][1]},{seq})")
            for pos in slots[4:]:
                keys.append(str(grp * graph.SLOTS + pos))
                found += held.pop(pos, None) is not None
            if chance.random() < 0.3:
                tag = chance.randint(1, 50)
                tags.append(f"({grp},{tag})")
            changes.append((1, grp, groups[grp], (tag, tuple(held.values()))))
        self.recent = list(picked)
        inserts = f"INSERT INTO items_{domain} VALUES {','.join(rows)};" + (f"INSERT INTO tags_{domain} VALUES {','.join(tags)};" if tags else "")
        return changes, inserts, f"DELETE FROM items_{domain} WHERE id IN ({','.join(keys)});", found

    def write(self, cursor):
        clients, transactions = self.clients, self.clients.record.lanes[self.lane]
        if self.who == "session" and cursor.connection is not self.connection:
            clients.flush(cursor)  # A new connection does not inherit the sight of the last one's writes.
            self.connection = cursor.connection
        seq = len(transactions) + 1
        drawn = {domain: self.draw(domain, seq) for domain in self.domains}
        counts = self.who == "session" and self.chance.random() < 0.5

        def send():
            if self.who == "ingest":
                return cursor.execute("BEGIN;" + "".join(inserts + delete for _, inserts, delete, _ in drawn.values()) + "COMMIT")
            (domain, (_, inserts, delete, found)), = drawn.items()
            cursor.execute("BEGIN;" + inserts)
            clients.count(cursor, delete, found, self.node)
            if counts:
                clients.count(cursor, f"UPDATE counters_{domain} SET n = n + 1 WHERE id = {self.chance.randrange(3)}", 1, self.node)
            cursor.execute("COMMIT")
        try:
            clients.transact(cursor, self.lane, send, seq=seq, node=self.node, who=self.who, writer=self.name, counts=counts,
                             changes={domain: each[0] for domain, each in drawn.items()})
        finally:
            outcome = transactions[-1]["outcome"]
            for domain, (changes, *_) in drawn.items():
                for _, grp, _, state in changes:
                    if outcome == "acknowledged":
                        self.groups[domain][grp] = state
                    elif outcome == "unknown":
                        del self.groups[domain][grp]  # It may yet commit, at any time.
            if outcome == "unknown":
                self.lane = clients.new_lane()
        if self.who == "session" and self.chance.random() < 0.3:
            family = self.chance.choice([f for f in clients.record.families if graph.domain_of(f) in self.domains])
            clients.read(cursor, self.node, [(family, "sum")], own=(self.lane, seq))
        time.sleep(0.08 if self.who == "ingest" else 0.2)


class Slab:
    """Many new groups, which one COPY brings, one UPDATE changes and one DELETE thins out. Each is its own transaction.
    The two markers add up to 1, then 3, then 5. A third row of the markers' group is there to be written meanwhile."""

    def __init__(self, clients, domain, periods):
        self.clients, self.domain, self.periods = clients, domain, periods
        groups = periods * graph.PERIOD
        self.lane, self.first = clients.new_lane(), clients.free_groups(groups)
        self.low, self.high = self.first * graph.SLOTS, (self.first + groups) * graph.SLOTS
        self.rows, self.states = groups * graph.GROUP_ROWS, [graph.EMPTY] * graph.PERIOD
        self.busy_row = (self.low + groups // 2 * graph.SLOTS + 31, -self.lane, 31, 1, 0)
        self.text = "".join("%d\t%d\t%d\t%d\t%d\n" % row for row in [
            (self.low - 2, -self.lane, 0, 1, 4), (self.low - 1, -self.lane, 1, 1, -3), self.busy_row]) + graph.copy_text(self.first, groups)
        self.sound = True

    def step(self, node, name, seq, states, rows, send):
        """A slab is left alone after an error."""
        if self.sound:
            changes = [(self.periods, grp, before, after) for grp, (before, after) in enumerate(zip(self.states, states))]
            say(f"{name} of {rows} rows through node {node}")
            began = now()
            self.sound = self.clients.once(node, "large", lambda cursor: self.clients.transact(
                cursor, self.lane, lambda: send(cursor), seq=seq, node=node, who="large", rows=rows, name=name,
                changes={self.domain: changes}))
            self.states = states
            say(f"{name} of {rows} rows {'took' if self.sound else 'failed after'} {now() - began:.1f} s")
        return self

    def copy(self, node):
        def send(cursor):
            cursor.copy_expert(f"COPY items_{self.domain} FROM STDIN", io.StringIO(self.text), size=1 << 18)
            self.clients.record.check(["P22"], cursor.rowcount == self.rows + 3, f"COPY counted {cursor.rowcount} of {self.rows + 3}")
        return self.step(node, "COPY", 1, [graph.first_state(grp) for grp in range(graph.PERIOD)], self.rows, send)

    def update(self, node, contended=False):
        states = [(None, tuple((pos, amount % 100 + 1, seq + 1) for pos, amount, seq in rows)) for _, rows in self.states]
        statement = (f"UPDATE items_{self.domain} SET amount = CASE WHEN grp < 0 THEN 1 ELSE amount % 100 + 1 END,"
                     f" seq = seq + CASE WHEN pos = 31 THEN 0 ELSE 1 END WHERE id >= {self.low - 2} AND id < {self.high}")
        return self.step(node, "UPDATE", 3, states, self.rows, self.sender(node, statement, self.rows + 3, contended))

    def delete(self, node, contended=False):
        states = [(None, tuple(row for row in rows if row[0] == 7)) for _, rows in self.states]
        statement = f"DELETE FROM items_{self.domain} WHERE id >= {self.low - 1} AND id < {self.high} AND pos <> 7"
        gone = self.rows - self.rows // graph.GROUP_ROWS
        return self.step(node, "DELETE", 5, states, gone, self.sender(node, statement, gone + 2, contended))

    def sender(self, node, statement, count, contended):
        def touch(cursor):
            cursor.execute(f"INSERT INTO items_{self.domain} VALUES {self.busy_row}")
            time.sleep(0.1)

        def send(cursor):
            ended = threading.Event()
            if contended:
                background(self.clients.sessions, node, "ingest", touch, lambda: not ended.is_set())
            try:
                self.clients.count(cursor, statement, count, node)
            finally:
                ended.set()
        return send


def marker(lane, seq):
    return f"({-lane},{-lane},0,1,{seq})"


def join(threads, seconds):
    end = now() + seconds
    for thread in threads:
        thread.join(max(0, end - now()))
    return not any(thread.is_alive() for thread in threads)
