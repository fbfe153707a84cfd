"""Scenarios of what an operator does to a cluster under load: add and drain nodes, upgrade, fill disks, back up and restore."""
import glob
import os
import shutil
import subprocess
from time import sleep, time

import psycopg2

from .analysts import words
from .clients import Slab
from .cluster import Cluster, background, now, say, wait_until
from .fleet import Fleet
from .scenarios import GivenUp

FAMILIES, TEAMS = ["joined_a", "ranked_a", "running_a"], [["joined_a", "ranked_a"], ["running_a"]]


def must(stage, promises, held, text):
    """Without this, the rest of the scenario would mean nothing."""
    if not stage.record.check(promises, held, text):
        raise GivenUp()


def expect(stage, promises, codes, *arguments):
    code, answer, _ = stage.analysts.command(*arguments, timeout=150)
    say(f"{' '.join(arguments)} exits with {code}: {words(answer)[:150]!r}")
    return stage.record.check(promises, code in codes, f"{' '.join(arguments)} exits with {code}: {str(answer)[:300]}")


# Adding and draining

def add(stage):
    fleet, node = stage.fleet, max(stage.fleet.peers_known) + 1
    if not expect(stage, ["P52"], (0,), "add-node", f"127.0.0.1:{fleet.port + node}", "--host", f"host{node}"):
        raise GivenUp()
    fleet.peers_known[node] = node + 1
    fleet.start(node)
    return node


def admit(stage, node):
    """The node gets its clients once it is a member."""
    fleet = stage.fleet
    must(stage, ["P52"], fleet.when(lambda status: any(n["node"] == node and n["standing"] == "member" for n in status["nodes"]), 120),
         f"node {node} is no member after 120 s: {fleet.vitals.get('nodes')}")
    stage.record.joined[node], fleet.members = now(), [*fleet.members, node]
    stage.clients.start_on(node)


def drain(stage, node):
    fleet = stage.fleet
    stage.record.left[node] = now()
    fleet.may_exit(node)
    fleet.harmed.add(node)
    if expect(stage, ["P52"], (0,), "drain", str(node)):
        fleet.members = [other for other in fleet.members if other != node]
        fleet.kill(node)  # The drain has said that this is safe.
        fleet.wipe_disk(node)


def members(stage):
    """Three nodes grow to five and shrink to three, with a kill or a pause in the middle of it, and a COPY."""
    fleet, clients, analysts = stage.open(FAMILIES, a=6)
    analysts.keep_changing(TEAMS)
    expect(stage, ["P52"], (3,), "drain", "2")
    leader = stage.roles()[0]
    with stage.fault("add a node, and kill the coordinator", leader, safety=["P52"]):
        node = add(stage)
        sleep(stage.chance.uniform(2, 5))
        fleet.kill(leader)
        sleep(3)
        fleet.start(leader)
        admit(stage, node)
    with stage.phase("add a fifth node", safety=["P52"]):
        admit(stage, add(stage))
    leader, other, *_ = stage.roles()
    with stage.fault("drain the coordinator, during a COPY and a pause", other, safety=["P52"]):
        threads = [background(Slab(clients, "a", 4).copy, other), background(drain, stage, leader)]
        sleep(stage.chance.uniform(1, 3))
        fleet.freeze(other)
        sleep(4)
        fleet.thaw(other)
        stage.finish(*threads)
    dead = stage.roles()[1]
    with stage.fault("drain a dead node", dead, safety=["P52"]):
        fleet.kill(dead)
        drain(stage, dead)
    stage.crash("kill all, of which some were added", *fleet.members, down=0, safety=["P52"])


# Upgrading

def upgrade(stage):
    """From a release, by stopping all nodes: under load, with a hold and a running migration, and with a crash in the conversion."""
    if not stage.old_launcher:
        raise RuntimeError("upgrade needs --old LAUNCHER")
    new_launcher = stage.harness.launcher

    def old_fleet(*arguments):
        fleet = Fleet(*arguments)
        fleet.launcher = stage.old_launcher
        return fleet
    fleet, clients, analysts = stage.open(FAMILIES, new_fleet=old_fleet, a=6)
    analysts.apply(analysts.draft("green", "joined_a"))
    held = analysts.apply(analysts.draft("green", "running_a"), "--hold")
    stage.finish(background(Slab(clients, "a", 4).copy, stage.roles()[1]))
    running = analysts.begin(analysts.draft("green", "ranked_a"), "--cpu-share", "4%")
    with subprocess.Popen([fleet.launcher, *analysts.arguments(running), "--url", fleet.url()],
                          stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as command:
        fleet.when(lambda status: analysts.find(status, running, "filling") or analysts.find(status, running, "queued"), 30)
        command.kill()
    must(stage, ["P55"], held["code"] == 0 and "id" in running, "the old release has not begun the two migrations")

    with stage.fault("stop all nodes, and start the new release", *fleet.members, safety=["P55"], stops=FAMILIES):
        fleet.kill(*fleet.members)
        fleet.launcher, stage.record.converted_at_millis = new_launcher, 1000 * time()
        fleet.restart(*fleet.members)
        sleep(stage.chance.uniform(2, 10))
        fleet.kill(*fleet.members)
        fleet.restart(*fleet.members)
        must(stage, ["P55"], fleet.when(lambda status: status.get("healthy") and not status["set_aside"], 180),
             f"the views are not built after 180 s: {fleet.vitals}")
    waiting = background(analysts.conclude, running, "wait", str(running["id"]))  # It may be queued behind the hold.
    must(stage, ["P55"], fleet.when(lambda status: analysts.find(status, held, "held"), 120), f"the hold is not ready again: {fleet.vitals}")
    analysts.promote(held)
    stage.finish(waiting)
    analysts.keep_changing(TEAMS)
    stage.aim()
    stage.crash("kill all, after the upgrade", *fleet.members, down=0, safety=["P55"])
    node = stage.roles()[1]
    with stage.fault("the old release is started on an upgraded folder", node, safety=["P55"]):
        fleet.kill(node)
        fleet.launchers[node] = stage.old_launcher
        try:
            ended = subprocess.run(fleet.command(node), capture_output=True, text=True, timeout=40)
            said = ended.stdout + ended.stderr
        except subprocess.TimeoutExpired:
            said = "it still runs after 40 s"
        stage.record.check(["P55"], "newer release" in said, f"the old release does not name the format: {said[-300:]}")
        del fleet.launchers[node]
        fleet.start(node)


# Full disks

class MountedFleet(Fleet):
    """Each node has a file system of its own, in the scenario's mount namespace."""

    def __init__(self, harness, *arguments):
        super().__init__(harness, *arguments)
        if not self.isolated:
            raise RuntimeError("full disks need root and unshare")
        for folder in map(self.node_folder, self.members):
            os.mkdir(folder)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8g", "tmpfs", folder], check=True)
            harness.cleanups.append(lambda folder=folder: subprocess.run(["umount", "--lazy", folder]))
        self.full = set()

    def resize(self, node, size):
        return subprocess.run(["mount", "-o", f"remount,size={size}", self.node_folder(node)], stderr=subprocess.DEVNULL).returncode == 0

    def fill(self, node):
        """Takes away all free space, and whatever the node frees afterwards."""
        def shrink():
            while node in self.full:
                self.resize(node, shutil.disk_usage(self.node_folder(node)).used)
                sleep(0.1)
            self.resize(node, "8g")
        self.may_exit(node)
        self.full.add(node)
        say(f"fill the disk of {node}")
        return background(shrink)

    def make_room(self, fillers):
        nodes, self.full = self.full, set()
        for filler in fillers:
            filler.join()
        say("there is room again")
        sleep(3)  # A node that has just failed to write its log is still on its way out.
        for node in nodes:
            if self.is_running(node):
                self.killed.discard(self.processes[node])
            else:
                self.record.exercised["exits on a full disk"] += 1
                self.start(node)


def full_disks(stage):
    """The disk of a follower, of the coordinator and of all is full, amid migrations, a COPY and an election."""
    fleet, clients, analysts = stage.open(FAMILIES, new_fleet=MountedFleet, a=6)
    analysts.keep_changing(TEAMS)

    def copy(roles):
        return [background(Slab(clients, "a", 4).copy, roles[0])]

    def elect(roles):
        fleet.kill(roles[0])
        return []
    for name, places, meanwhile in [("a follower's disk is full, during a COPY", [1], copy), ("the coordinator's disk is full", [0], None),
                                    ("all disks are full", [0, 1, 2], None), ("an election on full disks", [0, 1, 2], elect)]:
        stage.aim()
        roles = stage.roles()
        # Writes are refused while any node is short of room, so none owes service.
        with stage.fault(name, *fleet.members, safety=["P53"]):
            threads = meanwhile(roles) if meanwhile else []
            fillers = [fleet.fill(roles[place]) for place in places]
            sleep(12)
            fleet.make_room(fillers)
            stage.finish(*threads)
            stage.record.check(["P53", "P50"], stage.served(90), f"no write for 90 s after {name}")


# Backups

def restores(stage):
    """Backups amid migrations, a COPY and a kill. Each is restored into a new cluster, and judged as a flushed read of the old one."""
    back_up_and_restore(stage, ["P56"], lambda earlier: [])


def file_restores(stage):
    """The same with `backup --files`. The second backup follows the first, by `--after`."""
    back_up_and_restore(stage, ["P56", "P93"], lambda earlier: ["--after", earlier[-1][0]] if earlier else ["--files"])


def back_up_and_restore(stage, promises, flags_after):
    fleet, clients, analysts = stage.open(FAMILIES, a=6)
    analysts.keep_changing(TEAMS)
    backups = []

    def back_up():
        folder, began = os.path.join(fleet.folder, f"backup-{len(backups)}"), now()
        if expect(stage, promises, (0,), "backup", folder, *flags_after(backups)):
            backups.append((folder, dict(began=began, flushed=began, ended=now(), restored=promises)))
    stage.aim()
    with stage.phase("a backup beside a COPY"):
        stage.finish(background(Slab(clients, "a", 4).copy, 0), background(back_up))
    stage.aim()
    leader, folder = stage.roles()[0], os.path.join(fleet.folder, f"backup-{len(backups)}")
    backing_up = background(back_up)
    wait_until(lambda: not backing_up.is_alive() or set(glob.glob("*", root_dir=folder)) - {"UNFINISHED"}, 60, pause=0.002)
    if os.path.exists(os.path.join(folder, "SHA256SUMS")):
        stage.miss("the backup ended before the kill")
    stage.crash("kill the coordinator, during a backup", leader, down=2)
    stage.finish(backing_up)
    must(stage, ["P56"], len(backups) == 2, "a backup failed")
    analysts.working = False
    expect(stage, ["P56"], (3,), "restore", backups[0][0])
    stage.close()
    fleet.stop()

    target = new_cluster(stage, nodes=1, shards=3)
    refuse_damaged_copies(stage, target, backups[0][0])
    restore(stage, target, *backups[0])
    shutil.rmtree(backups[0][0])  # The second must be whole by itself.
    target = new_cluster(stage, nodes=3, shards=5)
    interrupt_restore(target, backups[1][0], target.coordinator())
    restore(stage, target, *backups[1])


def new_cluster(stage, **size):
    harness = stage.harness
    harness.clusters.append(Cluster(harness.launcher, os.path.join(harness.folder, f"restored-{len(harness.clusters)}"), harness.port, **size))
    return harness.clusters[-1].found()


def tables_of(cluster):
    return [name for name, in cluster.attempt("SELECT name FROM shunt.definitions") or []]


def refuse_damaged_copies(stage, target, backup):
    def flip_a_bit(path):
        with open(path, "r+b") as file:
            data = bytearray(file.read())
            data[len(data) // 2] ^= 1
            file.seek(0)
            file.write(data)
    largest = max((os.path.relpath(os.path.join(folder, name), backup) for folder, _, names in os.walk(backup) for name in names),
                  key=lambda name: os.path.getsize(os.path.join(backup, name)))
    for number, (name, harm) in enumerate([(largest, flip_a_bit), (largest, os.remove), ("manifest.json", flip_a_bit), ("SHA256SUMS", os.remove)]):
        copy = shutil.copytree(backup, f"{backup}-damaged-{number}")
        harm(os.path.join(copy, name))
        code, output = target.run("restore", copy)
        stage.record.check(["P56"], code in (1, 3) and not tables_of(target),
                           f"after {harm.__name__} of {name}, restore exits with {code} and leaves {tables_of(target)}: {output[-200:]}")


def interrupt_restore(target, backup, victim):
    """Kills the command and a node while the rows are loaded."""
    with subprocess.Popen([target.launcher, "restore", backup, "--url", target.url()], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        wait_until(lambda: process.poll() is not None or "items_a" in tables_of(target), 60, pause=0.05)
        sleep(0.7)
        target.kill(victim)
        process.kill()
    target.start(victim)


def restore(stage, target, backup, times):
    for _ in range(3):
        code, output = target.run("restore", backup, timeout=240)
        if code != 5:
            break
    if stage.record.check(["P56"], code == 0, f"restore exits with {code}: {output[-300:]}"):
        wanted = [("items_a", "scan"), ("items_a", "counter")] + [(family, how) for family in FAMILIES for how in ("sum", "scan")]

        def read():
            try:
                parts = stage.clients.statement(target.connect(0).cursor(), wanted)
            except psycopg2.Error:
                return False
            stage.record.reads.append(dict(times, node=0, parts=parts))
            return True
        stage.record.check(["P56"], wait_until(read, 60) is not None, "the restored cluster cannot be read")
    target.stop()
