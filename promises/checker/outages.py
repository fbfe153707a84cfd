"""Scenarios of the ordinary events of a large cluster: a rolling restart, a lost zone, and two lost disks."""
import signal
from time import sleep

from .analysts import rows_done
from .cluster import background, now
from .fleet import Fleet
from .operations import FAMILIES, TEAMS, must

STOP_SECONDS = 20


def rolling(stage):
    """Each node is stopped by SIGTERM and started again, in the middle of backfills. Then the coordinator is, once more."""
    fleet, clients, analysts = stage.open(FAMILIES, a=25)
    record = stage.record
    analysts.keep_changing([[family] for family in FAMILIES], kinds=["green"], share="2%")

    def administer(node):
        def body(cursor):
            for statement in ("SELECT count(*) FROM shunt.freshness", "SHOW USERS", f"CREATE ROLE team_{node}", f"DROP ROLE team_{node}"):
                cursor.execute(statement)
                sleep(0.1)
        clients.sessions(node, "administrator", body, lambda: clients.writing)
    clients.writers += [background(administer, node) for node in fleet.members]

    def building(status):
        return any(m["phase"] == "filling" and rows_done(m) for m in status["migrations"])
    for node in [*stage.roles(), None]:
        if not fleet.when(building, 60):
            stage.miss("no backfill was under way at a stop")
        leader = fleet.vitals["coordinator"]
        node = leader if node is None else node
        with stage.fault(f"stop node {node}, {'the coordinator' if node == leader else 'a follower'}", node, safety=["P80"]) as fault:
            fault["planned"] = True
            fleet.kill(node, how=signal.SIGTERM)
            took, code = now() - fault["began"], fleet.processes[node].returncode
            record.check(["P80"], code == 143 and took <= STOP_SECONDS, f"node {node} exits with {code} after {took:.1f} s")
            fleet.start(node)
            # The status may still be from before the stop.
            must(stage, ["P50"], fleet.when(lambda _: fleet.attempt("SELECT count(*) FROM rates", node), 120), f"node {node} does not serve again")
        sleep(stage.chance.choice([0, 12]))  # It takes its shards back 10 s after it has caught up.
    stage.close()
    for migration in record.history:
        redone = {work["name"]: work["rows_redone"] for work in migration["work"] if work["rows_redone"]}
        record.check(["P81"], not redone, f"migration {migration['id']} read rows again: {redone}")


class ZonedFleet(Fleet):
    def __init__(self, *arguments):
        super().__init__(*arguments, memory="1400m")

    def host(self, node):
        return f"zone{node % 3}"

    def zone_of(self, node):
        return [other for other in self.members if self.host(other) == self.host(node)]


def voters(status):
    return {each["node"] for each in status["nodes"] if each["voter"]}


def zones(stage):
    """Six nodes in three zones. A zone with two voters dies and a third voter restarts; a zone is cut off; a zone returns empty."""
    fleet, _, analysts = stage.open(FAMILIES, nodes=6, new_fleet=ZonedFleet, a=7)
    analysts.keep_changing(TEAMS)
    stage.aim()
    zone = next(fleet.zone_of(node) for node in stage.roles() if voters(fleet.vitals) >= set(fleet.zone_of(node)))
    with stage.fault("a zone with two voters dies", *zone, safety=["P82"], timing=["P82"]):
        fleet.kill(*zone)
        sleep(12)
        must(stage, ["P82"], fleet.when(lambda status: not voters(status) >= set(zone), 20), "after 32 s both dead nodes still have their votes")
        voter = stage.chance.choice(sorted(voters(fleet.vitals) - set(zone)))
        with stage.excusing("a voter restarts, with a zone dead", *fleet.members):
            fleet.kill(voter)
            fleet.start(voter)
            back = fleet.when(lambda _: fleet.attempt("SELECT count(*) FROM rates", voter), 60)
            stage.record.check(["P82"], back and stage.served(10), f"with a zone dead, node {voter} or the cluster does not serve 60 s after its restart")
        sleep(5)
        fleet.restart(*zone)
    stage.aim()
    zone = fleet.zone_of(stage.roles()[0])
    with stage.fault("the coordinator's zone is cut off", *zone, safety=["P7", "P82"], timing=["P82"]):
        fleet.cut(zone, [node for node in fleet.members if node not in zone])
        sleep(25)
        fleet.mend()
    stage.aim()
    zone = fleet.zone_of(stage.chance.choice(fleet.members))
    with stage.fault("a zone returns with empty disks", *zone, safety=["P13", "P82"], timing=["P82"]):
        lose_disks(fleet, *zone)
        sleep(5)
        fleet.restart(*zone)


def lose_disks(fleet, *nodes):
    fleet.kill(*nodes)
    for node in nodes:
        fleet.wipe_disk(node)


def two_disks(stage):
    """Five nodes. One is away while checkpoints go on, and then the disks of both other replicas of one of its shards are lost."""
    fleet, _, analysts = stage.open(FAMILIES, nodes=5, a=6)
    analysts.keep_changing(TEAMS)
    replicas = [[node for node in fleet.members if fleet.files(node, f"shards/shard-{shard}/*")] for shard in range(fleet.shards)]
    for leave, come_back in [(fleet.kill, fleet.start), (fleet.freeze, fleet.thaw)]:
        stage.aim()
        absent, *lost = stage.chance.sample(stage.chance.choice([nodes for nodes in replicas if len(nodes) == 3]), 3)
        with stage.fault(f"{leave.__name__} a replica, and lose the other two", absent, safety=["P13", "P83"]) as fault:
            leave(absent)
            sleep(15)
            with stage.fault("two disks are lost", *fleet.members, safety=fault["safety"]):
                lose_disks(fleet, *lost)
                come_back(absent)
                fleet.restart(*lost)
                must(stage, ["P83"], fleet.when(lambda _: fleet.attempt("SELECT count(*) FROM items_a", absent), 120),
                     "the table cannot be read 120 s after two disks were lost")
