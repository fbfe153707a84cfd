"""Subscribers, a consumer of a sink's topic, and reads through indexes. All go through the same migrations and faults."""
import json
import os
import random
import subprocess
from collections import Counter, defaultdict
from time import sleep

from . import graph
from .clients import Slab, join
from .cluster import background, now, wait_until
from .kafka import HERE, Broker
from .operations import must

FAMILIES = ["joined_a", "ranked_a", "paired_a"]


class Subscriber:
    """Keeps a copy of one view. It moves to another node after each error, and now and then in the middle of a position."""

    def __init__(self, stage, family, how):
        self.stage, self.record, self.how = stage, stage.record, how
        self.view = family + "_sum" * (how == "sum")
        self.chance = random.Random(f"{stage.seed} {self.view}")
        self.entry = dict(view=self.view, family=family, how=how, marks=[], values={})
        self.record.copies.append(self.entry)
        self.position, self.going = None, True
        self.rows, self.sums, self.pending = Counter(), defaultdict(lambda: [0, 0, 0]), []
        self.thread = background(self.run)

    def run(self):
        while self.going:
            node = self.chance.choice(self.stage.fleet.members)
            if not self.stage.clients.once(node, "subscriber", lambda cursor: self.follow(node, cursor.connection)):
                sleep(0.5)

    def follow(self, node, connection):
        if self.position is None:
            self.pending.clear()
        self.record.exercised["subscriptions from the middle of a position"] += bool(self.pending)
        connection.autocommit = False
        cursor, leaves_at = connection.cursor("changes"), now() + self.chance.uniform(3, 20)
        cursor.execute(f"SUBSCRIBE {self.view} AFTER %s", [self.position])
        leaving = False
        while self.going and not leaving:
            leaving = self.position is not None and now() > leaves_at
            for position, diff, *row in cursor.fetchmany(3 if leaving else 5000):
                if diff:
                    self.pending.append((position, diff, tuple(int(value) for value in row)))
                else:
                    self.mark(node, position)
                if position != "snapshot":
                    self.position = position

    def mark(self, node, text):
        marks, position = self.entry["marks"], tuple(map(int, text.split(":")[-1].split("/")))
        changes, self.pending = self.pending, []
        if marks and not changes and position == marks[-1]["position"]:
            return
        where = f"{self.view} at {text} on node {node}"
        if marks:
            self.record.check(["P85"], position > marks[-1]["position"] and all(
                label == f"{text}+{number}" for number, (label, _, _) in enumerate(changes, 1)),
                f"{where}: out of order after {marks[-1]['position']}, from {changes[:1]} to {changes[-1:]}")
        gone, come = ([row for _, diff, row in changes if diff == sign] for sign in (-1, 1))
        self.record.check(["P86"], [row for _, _, row in changes] == gone + come and set(gone).isdisjoint(come),
                          f"{where}: a row both goes and comes, or one comes before another goes")
        absent = [row for _, diff, row in changes if not self.add(row, diff)]
        self.record.check(["P84"], not absent, f"{where}: rows go that the copy lacks: {absent[:3]}")
        if self.view == self.record.sunk_view:
            for key, value in ({row[:2]: None for row in gone} | {row[:2]: row[2:] for row in come}).items():
                self.entry["values"].setdefault(key, [None] * bool(marks)).append(value)
        rows = list(self.rows.elements()) if self.how == "sum" else [(lane, *sums, -1) for lane, sums in self.sums.items() if any(sums)]
        marks.append(dict(at=now(), node=node, position=position, rows=rows))

    def add(self, row, diff):
        """False if the row goes and was not there."""
        copies = self.rows[row] = self.rows[row] + diff
        if not copies:
            del self.rows[row]
        if self.how != "sum":
            grp, pos, seq, value = row
            sums = self.sums[min(grp, 0)]
            sums[0] += diff
            sums[1] += diff * graph.row_checksum(grp, pos, value)
            sums[2] += diff * seq
        return copies >= 0


def ordeal(stage):
    """Each class of migration with kills, a pause and a cut; then a hold, a revert, a cancel, a COPY and a view that is set aside."""
    fleet, clients, analysts = stage.fleet, stage.clients, stage.analysts
    analysts.keep_changing([["joined_a"], ["ranked_a"]], share="15%")
    stage.aim()
    stage.crash("kill the coordinator", stage.roles()[0], down=3)
    for name, harm, mend in [("pause", fleet.freeze, fleet.thaw), ("cut off", lambda node: fleet.cut([node], fleet.members), lambda _: fleet.mend())]:
        stage.aim()
        node = stage.roles()[0]
        with stage.fault(f"{name} the coordinator", node, safety=["P7"]):
            harm(node)
            sleep(10)
            mend(node)
    stage.aim()
    stage.crash("kill all", *fleet.members, down=0)
    analysts.working = False
    stage.finish(*analysts.threads)
    for kind in ("green", "rebuild", "patch", "extra", "stamp"):
        if not any(change["kind"] == kind and change["live"] and "ranked_a" in change["versions"] for change in stage.record.changes):
            analysts.apply(analysts.draft(kind, "joined_a", "ranked_a"))
    held = analysts.apply(analysts.draft("green", "ranked_a"), "--hold")
    must(stage, ["P40"], held["code"] == 0, "the hold was not reached")
    stage.crash("kill a follower, during a hold", stage.roles()[1], down=1)
    analysts.revert(analysts.promote(held))
    held = analysts.apply(analysts.draft("patch", "ranked_a"), "--hold")
    if held["code"] == 0:
        analysts.drop_hold(held)
    with stage.phase("a COPY"):
        stage.finish(background(Slab(clients, "a", 4).copy, 0))
    with stage.phase("a heavy write", timing=["P26"], stops=["paired_a"]):
        background(clients.heavy_write, 0, "a")
        if not fleet.when(lambda status: status.get("set_aside"), 20):
            stage.miss("no view was set aside")
        must(stage, ["P26"], fleet.when(lambda status: not status.get("set_aside") and not status.get("migrations"), 75), "still set aside after 75 s")


def with_subscribers(stage, families):
    subscribers = [Subscriber(stage, family, how) for family in families for how in ("sum", "scan")]
    try:
        ordeal(stage)
        stage.close()
        sleep(10)
    finally:
        for subscriber in subscribers:
            subscriber.going = False
        join([subscriber.thread for subscriber in subscribers], 20)


def subscribers(stage):
    """Subscribers of six views keep copies, and move between the nodes, through every class of migration and through faults."""
    stage.open(FAMILIES, views=graph.views_with_changelogs, a=4)
    with_subscribers(stage, FAMILIES)


def sink(stage):
    """A consumer of a sink's topic must get the changes that a subscriber gets, through the same migrations and faults."""
    broker = Broker(stage.harness)
    consumer = subprocess.Popen([*broker.java, os.path.join(HERE, "Follower.java"), broker.address, "copy"], text=True, stdout=subprocess.PIPE)
    stage.harness.cleanups.append(consumer.kill)
    if consumer.stdout.readline().strip() != "ok":
        raise RuntimeError("Kafka's consumer failed")
    fleet, _, analysts = stage.open(FAMILIES, views=graph.views_with_changelogs, a=4)
    record, topic = stage.record, {}
    analysts.declare(f'[sinks.copy]\nview = "ranked_a"\nkey = ["grp", "pos"]\nkafka = {{ brokers = "{broker.address}", topic = "copy" }}\n')

    def consume():
        for key, row in map(json.loads, consumer.stdout):
            topic.setdefault((key["grp"], key["pos"]), []).append(row and (row["seq"], row["value"]))
    consuming = background(consume)
    try:
        must(stage, ["P88"], wait_until(lambda: topic, 60) is not None, "the topic is empty after 60 s")
        record.sunk_view, record.topic = "ranked_a", topic
        with_subscribers(stage, ["ranked_a"])
    finally:
        consumer.kill()
        consuming.join()
    record.exercised["records in the topic"] = sum(map(len, topic.values()))


def indexes(stage):
    """Every row of a table and of three views is read through an index, through the same migrations and faults."""
    fleet, clients, _ = stage.open(FAMILIES, views=graph.views_with_indexes, a=4)

    def explain():
        for family in ["items_a", *FAMILIES]:
            plan = str(fleet.attempt("EXPLAIN " + graph.query(family, "index")))
            stage.record.check(["P91"], plan.count("Index scan") == len(graph.INDEX_RANGES), f"{family} is not read through its index: {plan}")

    def look(node):
        chance = random.Random(f"{stage.seed} index {node}")

        def body(cursor):
            family = chance.choice(FAMILIES)
            clients.read(cursor, node, [(family, "sum"), (family, "index")] + [("items_a", "index")] * (chance.random() < 0.3))
            stage.record.exercised["reads through an index"] += 1
            sleep(0.3)
        clients.sessions(node, "reader", body, lambda: clients.reading)
    explain()
    clients.readers += [background(look, node) for node in fleet.members]
    ordeal(stage)
    explain()
