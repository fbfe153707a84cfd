"""Scenarios in which the log's voters change, or their disks cannot be trusted."""
import random
from time import sleep

from .clients import Slab
from .cluster import background, now, wait_until
from .operations import FAMILIES, TEAMS, drain, expect, must

SEGMENT = "log/ratis/*/current/log_inprogress_*"
SECTOR = 512


def voters(status):
    return [node["node"] for node in status["nodes"] if node["voter"]]


def seats(stage, count):
    """The coordinator, the other voters, and those without a vote."""
    fleet = stage.fleet
    must(stage, ["P50"], fleet.when(lambda status: len(voters(status)) == count, 45), f"the voters are {voters(fleet.vitals)}, and not {count}")
    leader, *others = stage.roles()
    return leader, *sorted(others, key=lambda node: node not in voters(fleet.vitals))


def elections(stage):
    """Elections in the middle of a change of voters: among four nodes, by cuts and kills, and then among three, by a pause."""
    fleet, _, analysts = stage.open(["ranked_a", "running_a"], nodes=4, a=5)
    analysts.keep_changing([["ranked_a", "running_a"]])

    def vote_of(node):
        with open(fleet.files(node, "log/ratis/*/current/raft-meta")[0]) as file:
            return file.read()
    leader, stays, goes, spare = seats(stage, 3)
    with stage.fault("a voter is cut off, and the spare takes its place", goes, safety=["P7"]):
        fleet.part((leader, stays, spare))
        sleep(7)
        fleet.mend()
    for _ in range(2):
        leader, stays, goes, spare = seats(stage, 3)
        with stage.fault("the old and the new voters are parted, after an election", *fleet.members, safety=["P7"]):
            fleet.part((leader, stays, spare))
            sleep(stage.chance.uniform(1.5, 1.9))
            fleet.part((leader, spare))
            sleep(4)
            before = vote_of(stays)
            fleet.part((leader, spare), (leader, stays))
            stage.record.exercised["elections before the parting"] += wait_until(lambda: vote_of(stays) != before, 10, pause=0.0005) is not None
            fleet.freeze(leader)
            sleep(0.4)
            fleet.part((leader, spare), (stays, goes), action="drop")
            fleet.thaw(leader)
            sleep(10)
            fleet.mend()
    leader, stays, goes, spare = seats(stage, 3)
    with stage.fault("the coordinator dies while a dead voter is replaced, and returns empty", *fleet.members, safety=["P7", "P13"]):
        fleet.kill(goes)
        sleep(stage.chance.uniform(2, 3))
        fleet.kill(leader)
        fleet.wipe_disk(leader)
        fleet.restart(goes, leader)
    with stage.phase("drain a voter", safety=["P52"]):
        drain(stage, seats(stage, 3)[1])
    leader, paused, killed = seats(stage, 3)
    with stage.fault("a follower pauses while the other loses its vote", *fleet.members, safety=["P7"]):
        fleet.kill(killed)
        sleep(1.5)
        fleet.freeze(paused)
        sleep(2)
        fleet.start(killed)
        sleep(stage.chance.uniform(3, 6))
        fleet.thaw(paused)
    seats(stage, 3)
    stage.crash("kill the follower that had paused", paused, down=12)


def vouch(stage):
    """All nodes crash, and one stays away. The others have their own disks, so `vouch` must lose nothing, even if one is behind."""
    fleet, _, analysts = stage.open(FAMILIES, a=6)
    analysts.keep_changing(TEAMS)
    expect(stage, ["P51"], (0,), "vouch", "--yes")
    for name, head_start, returns_empty in [("the coordinator is lost", 0, False), ("it is lost while a follower is behind", 1.2, True)]:
        stage.aim()
        lost, current, behind = seats(stage, 3)
        with stage.fault(name, *fleet.members, safety=["P51"]) as fault:
            if head_start:
                fleet.kill(behind)
                sleep(head_start)
            fleet.kill(*fleet.members)
            alone = now()
            fleet.restart(behind, current)
            sleep(8)
            expect(stage, ["P51"], (3,), "vouch")
            fault["no_majority"].append((alone, now()))
            expect(stage, ["P51"], (0,), "vouch", "--yes")
            stage.record.check(["P51"], stage.served(60), "no write for 60 s after vouch")
            sleep(4)
            if returns_empty:
                fleet.wipe_disk(lost)
            fleet.start(lost)
    lost, current, behind = seats(stage, 3)
    # The third cannot stand in for one of two voters. The documented way out is an empty folder.
    with stage.fault("it is lost while it is one of two voters", *fleet.members, safety=["P13", "P51"]) as fault:
        fleet.kill(behind)
        must(stage, ["P51"], fleet.when(lambda status: len(voters(status)) == 2, 30), "a dead node still has its vote after 30 s")
        sleep(3)
        fleet.kill(lost, current)
        alone = now()
        fleet.restart(behind, current)
        sleep(8)
        expect(stage, ["P51"], (3,), "vouch", "--yes")
        fault["no_majority"].append((alone, now()))
        fleet.wipe_disk(lost)
        fleet.start(lost)
        stage.record.check(["P50", "P51"], stage.served(60), "no write for 60 s after the lost voter was started with an empty folder")


def end_of_entries(segment):
    """After the header come a length, an entry and a checksum, again and again, and then zeros."""
    offset = 8
    while offset < len(segment) and segment[offset]:
        length, at = 0, offset
        while at < len(segment) and (at == offset or segment[at - 1] & 128):
            length, at = length | (segment[at] & 127) << 7 * (at - offset), at + 1
        if at + length + 4 > len(segment):
            break
        offset = at + length + 4
    return offset


def damage(stage):
    """A node returns with a flipped bit in its log, its vote, its identity or its replicas; and all return with a torn append."""
    fleet, _, analysts = stage.open(FAMILIES, a=6)
    analysts.keep_changing(TEAMS)
    chance = random.Random(stage.seed)

    def flip(node, pattern, end=len):
        if not fleet.files(node, pattern):
            stage.miss(f"node {node} has no file like {pattern}")
        for path in fleet.files(node, pattern):
            with open(path, "r+b") as file:
                data = file.read()
                if data:
                    at = chance.randrange(end(data))
                    file.seek(at)
                    file.write(bytes([data[at] ^ 1 << chance.randrange(8)]))
                    stage.record.exercised["flipped bits"] += 1

    def tear(node):
        """Of an append that nobody acknowledged, the second sector reached the disk and the first did not."""
        for path in fleet.files(node, SEGMENT):
            with open(path, "r+b") as file:
                file.seek((end_of_entries(file.read()) // SECTOR + 1) * SECTOR)
                file.write(chance.randbytes(SECTOR))
    # The replicas come last: a bad block may lie unnoticed, and would then add to the next fault.
    for name, role, harm in [("log", 0, lambda node: flip(node, SEGMENT, end_of_entries)),
                             ("vote and identity", 1, lambda node: (flip(node, "log/ratis/*/current/raft-meta*"), flip(node, "identity"))),
                             ("", None, tear), ("replicas", 0, lambda node: flip(node, "shards/shard-*/*.runs"))]:
        stage.aim()
        nodes = fleet.members if role is None else [stage.roles()[role]]
        with stage.fault(f"a node returns with damage to its {name}" if name else "all return with a torn append", *nodes, safety=["P13"]):
            fleet.kill(*nodes)
            for node in nodes:
                harm(node)
            fleet.restart(*nodes)
    sleep(15)


def replaced(stage):
    """A COPY is acknowledged while it waits behind a long one. All three disks are then replaced, each once the last has caught up."""
    fleet, clients, _ = stage.open(["joined_a", "ranked_a", "running_a", "lagged_a"], a=4)
    long, short = Slab(clients, "a", 130), Slab(clients, "a", 5)

    def caught_up(status):
        return all(node["up"] and node["voter"] and not node["replicas_behind"] for node in status["nodes"])

    def stale(node):
        return fleet.attempt("SELECT name FROM shunt.freshness WHERE state <> 'fresh'", node)

    def loaded():
        return fleet.when(lambda status: not status.get("large_transaction"), 1)
    # The time that the load costs is judged by `large`. This is about what is lost.
    with stage.fault("disks are replaced in turn, after a COPY", *fleet.members, safety=["P13", "P52"]):
        loading = background(long.copy, 0)
        stage.await_load(loading)
        short.copy(1)
        stage.record.exercised["COPYs acknowledged behind a load"] += short.sound and loading.is_alive()
        if not short.sound:
            stage.miss("the short COPY was not acknowledged")
        for node in (2, 1, 0):
            must(stage, ["P13", "P50"], fleet.when(caught_up, 180), f"not caught up after 180 s: {fleet.vitals.get('nodes')}")
            stage.in_mid_load(f"the disk of node {node} is replaced", loading)
            fleet.kill(node)
            fleet.wipe_disk(node)
            fleet.start(node)
            sleep(4)
        stage.finish(loading)
        must(stage, ["P2"], wait_until(lambda: loaded() and stale(1) == [], 240, pause=1) is not None,
             "the loads cannot be read 240 s after the last disk was replaced")
