"""Each scenario loads a cluster, changes its graph and harms its nodes. The judge does the rest."""
import random
import re
import subprocess
from contextlib import ExitStack, contextmanager
from time import sleep

from . import graph
from .analysts import Analysts, rows_done, words, work_of
from .clients import Clients, Slab, join
from .cluster import background, now, say, wait_until
from .fleet import Fleet
from .record import NEVER, Record

ROW_LEVEL = ["joined_a", "ranked_a", "running_a", "lagged_a", "grouped_a"]
TEAMS = [["joined_a", "ranked_a"], ["running_a", "grouped_a"], ["lagged_a"]]


class GivenUp(Exception):
    """The cluster did not recover, so the rest of the scenario is left out."""


def is_applying(status):
    """The status also names a large transaction that still reads its rows, and so is not committed."""
    return "is being applied" in (status.get("large_transaction") or "")


class Stage:
    def __init__(self, harness, seed, isolated, old_launcher=None, previous_launcher=None):
        self.harness, self.seed, self.isolated, self.chance = harness, seed, isolated, random.Random(seed)
        self.old_launcher, self.previous_launcher, self.closed = old_launcher, previous_launcher, False
        self.misses = []

    def open(self, families=ROW_LEVEL, nodes=3, new_fleet=Fleet, views=graph.views, **periods):
        """A period is 997 groups of 20 rows."""
        self.record = Record(families, periods or dict(a=15))
        self.fleet = new_fleet(self.harness, self.record, nodes, self.isolated).found()
        self.clients, self.analysts = Clients(self.fleet, self.record, self.seed), Analysts(self.fleet, self.record, self.seed, views)
        self.analysts.create({})
        self.clients.load()
        self.analysts.create(self.analysts.live)
        self.fleet.watch()
        self.clients.start()
        sleep(3)
        return self.fleet, self.clients, self.analysts

    def close(self):
        if not self.closed:
            self.closed = True
            self.analysts.finish()
            self.clients.finish()

    def roles(self):
        """The coordinator, and the others in random order."""
        leader = self.fleet.coordinator()
        return leader, *self.chance.sample([node for node in self.fleet.members if node != leader], len(self.fleet.members) - 1)

    def aim(self, builds=1):
        """Waits until so many backfills are under way, and a random moment more."""
        def building(status):
            return sum(m["phase"] == "filling" and rows_done(m) > 0 for m in status.get("migrations", []))
        if self.fleet.when(lambda status: building(status) >= builds, 15):
            sleep(self.chance.uniform(0, 1.5))
        self.record.exercised[f"faults beside {building(self.fleet.vitals)} builds"] += 1

    def await_load(self, writing):
        """Waits until the load of that thread is committed and is being applied, or the thread has ended."""
        self.fleet.when(lambda status: not writing.is_alive() or is_applying(status), 120)

    def in_mid_load(self, what, writing):
        """Notes whether the load of that thread is being applied now. If not, the scenario goes on, but has missed its case."""
        hit = self.fleet.when(lambda status: True, 10) and is_applying(self.fleet.vitals) and writing.is_alive()
        self.record.exercised["in mid-load"] += hit
        if hit:
            say(f"{what}: {self.fleet.vitals['large_transaction']}")
        else:
            self.miss(f"{what}: no committed load is being applied")

    def miss(self, why):
        say(f"MISSED {why}")
        self.misses.append(why)

    def begin(self, name, excused, safety=(), timing=(), stops=()):
        say(f"== {name}")
        fault = dict(name=name, began=now(), ended=NEVER, excused=set(excused), safety=list(safety), timing=list(timing),
                     stops=stops, no_majority=[])
        self.record.faults.append(fault)
        return fault

    @contextmanager
    def excusing(self, name, *nodes):
        """Within a fault, these nodes too owe no service for a while."""
        fault = self.begin(name, nodes)
        yield
        fault["ended"] = now()

    @contextmanager
    def phase(self, name, excused=(), safety=(), timing=(), stops=()):
        """The excused nodes owe no service from now until the cluster calls itself healthy again. All others do."""
        fault = self.begin(name, excused, safety, timing, stops)
        self.fleet.harmed |= fault["excused"]
        yield fault
        healthy = self.fleet.when(lambda status: status.get("healthy"), 120)
        self.record.check(["P50"], healthy, f"not healthy 120 s after {name}: {self.fleet.vitals}")
        fault["ended"] = now()
        self.fleet.harmed -= fault["excused"]
        if not healthy:
            raise GivenUp()
        say("healthy")
        sleep(2)

    def fault(self, name, *excused, safety=(), **more):
        return self.phase(name, excused, ["P12", *safety], **more)

    def crash(self, name, *nodes, down=6, **more):
        minority = 2 * len(nodes) < len(self.fleet.members)
        with self.fault(name, *(nodes if minority else self.fleet.members), **more):
            self.fleet.kill(*nodes)
            sleep(down)
            self.fleet.restart(*nodes)

    def served(self, seconds):
        """Whether a write that is sent from now on is acknowledged in that time."""
        began = now()
        return wait_until(lambda: any(began < t["sent"] and t["acked"] < NEVER for each in list(self.record.lanes.values())
                                      for t in each[-2:]), seconds, pause=0.02) is not None

    def finish(self, *threads):
        self.record.check(["P5"], join(threads, 260), "a command or a statement did not end in 260 s")


def crashes(stage):
    """Kills, in the middle of backfills of joins, rankings, windows and groups that run side by side."""
    fleet, _, analysts = stage.open()
    analysts.keep_changing(TEAMS)
    stage.aim(2)
    stage.crash("kill the coordinator", stage.roles()[0], down=14)
    stage.aim(2)
    stage.crash("kill a follower", stage.roles()[1], down=14)
    stage.aim(2)
    stage.crash("kill all", *fleet.members, down=0)
    stage.aim()
    stage.crash("kill the coordinator, and start it at once", stage.roles()[0], down=0)
    stage.aim()
    with stage.fault("kill all, and again while they recover", *fleet.members):
        for pause in (stage.chance.uniform(4, 8), 0):
            fleet.kill(*fleet.members)
            fleet.restart(*fleet.members)
            sleep(pause)
    stage.aim()
    leader, dead, other = stage.roles()
    with stage.fault("one dead, and the others restart in turn", *fleet.members):
        fleet.kill(dead)
        fleet.when(lambda status: not status["nodes"][dead]["voter"], 30)
        for node in (other, leader):
            sleep(3)
            fleet.kill(node)
            fleet.start(node)
            began = now()
            served = wait_until(lambda: any(each and began < each[-1]["sent"] and each[-1]["acked"] < NEVER
                                            for each in list(stage.record.lanes.values())), 60, pause=0.02)
            stage.record.check(["P51"], served is not None, f"with node {dead} dead, no write for 60 s after a restart of {node}")
        fleet.start(dead)


def pauses(stage):
    """Pauses of 30 s. The successor of a paused coordinator cancels its migration and runs another, before it wakes."""
    fleet, _, analysts = stage.open()
    for kind in ("green", "rebuild"):
        leader, change = stage.roles()[0], analysts.draft(kind, "ranked_a", "running_a")
        applying = analysts.launch(change, "--cpu-share", "4%")
        sleep(stage.chance.uniform(0, 3))
        with stage.fault(f"pause the coordinator, and cancel its {kind} change", leader, safety=["P7"]) as fault:
            fleet.freeze(leader)
            analysts.cancel(change)
            stage.finish(applying)
            applying = background(analysts.apply, analysts.draft("patch", "ranked_a"))
            sleep(max(0, fault["began"] + 30 - now()))
            fleet.thaw(leader)
        stage.finish(applying)
    analysts.keep_changing(TEAMS)
    for name, role, seconds in [("the coordinator", 0, 30), ("a follower", 1, 15)] + [("the coordinator briefly", 0, 3)] * 2:
        stage.aim(2)
        node = stage.roles()[role]
        with stage.fault(f"pause {name}", node, safety=["P7"] * (role == 0)):
            fleet.freeze(node)
            sleep(seconds)
            fleet.thaw(node)


def steps(stage):
    """A crash after one backfill of a migration has finished, while the next is under way."""
    fleet, _, analysts = stage.open(["ranked_a", "running_a"], a=75)
    for family, saved, victims in [("ranked_a", False, [0]), ("running_a", True, [0, 1, 2]), ("running_a", False, [1]), ("ranked_a", True, [0])]:
        change, roles = analysts.draft("green", family), stage.roles()
        applying = analysts.launch(change, "--cpu-share", "2%", "--retain", "0")
        if fleet.when(lambda status: not applying.is_alive() or any(
                work_of(m, family, "rows_written", saved) and work_of(m, family + "_sum", "rows_read") for m in status["migrations"]), 90):
            sleep(0 if saved else 2.6)
        stage.record.exercised["crashes after a finished step"] += applying.is_alive()
        if not applying.is_alive():
            stage.miss(f"the migration of {family} ended before the crash")
        stage.crash(f"kill {len(victims)}, {'once a checkpoint has' if saved else 'after'} a finished step", *[roles[v] for v in victims], down=1)
        stage.finish(applying)


def team(stage):
    """The queue, cancel, revert N, a hold, a failing row and a killed apply, each with a crash."""
    fleet, clients, analysts = stage.open(["joined_a", "ranked_a", "running_a", "grouped_a"])
    record, slowly = stage.record, ("--cpu-share", "4%")
    first, beside = analysts.draft("green", "ranked_a"), analysts.draft("green", "running_a")
    threads = [analysts.launch(first, *slowly), analysts.launch(beside, *slowly)]
    second, dropped = dict(analysts.draft("patch", "ranked_a"), queued=True), dict(analysts.draft("patch", "running_a"), queued=True)
    threads += [analysts.launch(change, phase="queued") for change in (second, dropped)]
    record.exercised["queued"] += sum(m["phase"] == "queued" for m in fleet.vitals["migrations"])
    cancelling = background(analysts.cancel, dropped)
    stage.crash("kill the coordinator, with two building and two queued", stage.roles()[0])
    stage.finish(cancelling, *threads)

    if first["live"] and second["live"]:
        analysts.revert(first, expected=(3,))
    undone, kept = analysts.apply(analysts.draft("green", "grouped_a"), "--retain", "0"), analysts.draft("green", "joined_a")
    threads = [analysts.launch(kept, *slowly), background(analysts.revert, undone, *slowly)]
    stage.aim(2)
    stage.crash("kill a follower, during a revert beside a build", stage.roles()[1])
    stage.finish(*threads)
    analysts.revert(undone)["repeat"] = True
    analysts.revert(kept)

    for victims in ([0], [0, 1, 2]):
        change, roles = analysts.draft("rebuild", "ranked_a", "grouped_a"), stage.roles()
        threads = [analysts.launch(change, *slowly)]
        sleep(stage.chance.uniform(0, 2))
        threads.append(background(analysts.cancel, change))
        fleet.when(lambda status: not threads[0].is_alive() or any(m["phase"] != "filling" for m in status["migrations"]), 10)
        stage.crash(f"kill {len(victims)}, while a rebuild rolls back", *[roles[v] for v in victims], down=1)
        stage.finish(*threads)

    held = analysts.apply(analysts.draft("green", "running_a"), "--hold")
    if held["code"] == 0:
        holding = [True]

        def look(node):
            def body(cursor):
                clients.read(cursor, node, [("running_a", "sum"), ("running_a", "held")])
                sleep(0.3)
            clients.sessions(node, "reader", body, lambda: holding)
        threads = [background(look, node) for node in fleet.members]
        analysts.apply(analysts.draft("extra", "grouped_a"), "--no-wait", expected=(0, 3))  # They may share a check.
        stage.crash("kill all, during a hold", *fleet.members, down=0)
        holding.clear()
        stage.finish(*threads)
        analysts.promote(held)

    failing = analysts.apply(analysts.draft("failing", "grouped_a"), expected=(4,))
    record.check(["P39"], "500" in words(failing["answer"]), f"the failing row is not named: {words(failing['answer'])}")

    change = analysts.begin(analysts.draft("green", "ranked_a"), *slowly)
    arguments = analysts.arguments(change)
    with subprocess.Popen([fleet.launcher, *arguments, "--url", fleet.url()], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        fleet.when(lambda status: analysts.find(status, change, "filling"), 30)
        process.kill()
    analysts.conclude(change, *arguments)
    if "id" in change:
        record.check(["P34"], change["answer"].get("id", change["id"]) == change["id"], "the second apply did not attach to the first")
    code, answer, _ = analysts.command("verify", "ranked_a", "grouped_a_sum")
    record.check(["P47"], code in (0, 7), f"verify exits with {code}: {str(answer)[:300]}")


def budgets(stage):
    """Limits that nothing fits are refused. The limit that the refusal names is admitted, and then kept, a failover included."""
    fleet, _, analysts = stage.open(["joined_a", "ranked_a", "running_a", "lagged_a"], a=25)
    record, kinds = stage.record, ["rebuild", "rebuild", "green"]
    for turn, (flag, tiny) in enumerate([("--window", "1s"), ("--max-disk", "10kB"), ("--max-memory", "10kB")] * 2):
        family, kind = record.families[(turn + stage.seed) % 4], kinds[turn % 3 if turn > 2 else 0]
        refused = analysts.apply(analysts.draft(kind, family), flag, tiny, expected=(3,))
        record.check(["P8"], refused["code"] == 3, f"{flag} {tiny} exits with {refused['code']}")
        named = re.search(rf"admitted with {flag} (\w+(?:\.\d\w*)?)", words(refused["answer"]))
        if not record.check(["P42"], named, f"no limit is named: {words(refused['answer'])}"):
            continue
        change = analysts.draft(kind, family)
        applying = analysts.launch(change, flag, named[1], "--retain", "0", expected=(0, 3))  # The load may have changed meanwhile.
        if turn > 2 and applying.is_alive():
            sleep(stage.chance.uniform(0, 1))
            stage.crash(f"kill the coordinator, under {flag}", stage.roles()[0], down=8)
        stage.finish(applying)
        record.exercised[f"named limit exits {change['code']}"] += 1
        seconds = min(change["answer"].get("elapsed_millis", 0) / 1000, change["ended"] - change["began"])  # The wall clock may jump.
        used = dict(window=seconds, disk=change["answer"].get("disk_bytes")).get(flag.split("-")[-1])
        if change["code"] == 0 and used is not None:
            say(f"{flag} {named[1]}: used {used}")
            record.check(["P8"], used <= quantity(named[1]), f"a {kind} of {family} was admitted with {flag} {named[1]}, and took {used}")
    began = {m.get("message") for m in analysts.command("history")[1].get("migrations", [])}
    for change in record.changes:
        if change["code"] == 3:
            record.check(["P8"], change["message"] not in began, f"{change['message']} was refused after it had begun")
            change["flags"] = tuple(flag for flag in change["flags"] if flag != "--allow-rebuild")  # So no view may have stopped.


def quantity(text):
    units = dict(s=1, m=60, h=3600, kB=2**10, MB=2**20, GB=2**30)
    return sum(float(number) * units[unit] for number, unit in re.findall(r"([\d.]+)([a-zA-Z]+)", text))


def heavy(stage):
    """A small INSERT overwhelms a self-join, which is set aside: beside its own migration, beside a hold, and with crashes."""
    fleet, clients, analysts = stage.open(["paired_a", "ranked_a", "grouped_a"], a=5)

    @contextmanager
    def overwhelmed(name):
        with stage.phase(name, timing=["P26"], stops=["paired_a"]):
            background(clients.heavy_write, stage.chance.choice(fleet.members), "a")
            stage.record.exercised["set aside"] += fleet.when(lambda status: status.get("set_aside"), 20)
            yield
            if not stage.record.check(["P26"], fleet.when(lambda status: not status.get("set_aside") and not status.get("migrations"), 75),
                                      f"still set aside after 75 s: {fleet.vitals.get('set_aside')}"):
                raise GivenUp()
            sleep(1)
    applying = analysts.launch(analysts.draft("extra", "paired_a"), "--cpu-share", "3%")
    with overwhelmed("a heavy write, while its view is migrated"):
        stage.finish(applying)
    held = analysts.apply(analysts.draft("stamp", "paired_a"), "--hold")
    with overwhelmed("a heavy write, while a change of its view is held"):
        fleet.when(lambda status: not status.get("set_aside"), 40)
        if held["code"] == 0:
            analysts.drop_hold(held)
    with overwhelmed("a heavy write, with a crash"):
        sleep(stage.chance.uniform(0, 2))
        stage.crash("kill the coordinator, with views set aside", stage.roles()[0], down=4)
    with overwhelmed("a heavy write, with a crash of all"):
        stage.crash("kill all, with views set aside", *fleet.members, down=0)


def two_domains(stage):
    return stage.open(["ranked_a", "joined_b", "ranked_b", "running_b"], a=4, b=4)


def large(stage):
    """COPY, UPDATE and DELETE of 120,000 to 1.5 million rows, beside small writers to the same table and to another."""
    fleet, clients, _ = two_domains(stage)
    for periods in (6, 13, 75):
        slab = Slab(clients, "b", periods)
        for name, step, more in [("COPY", slab.copy, ()), ("UPDATE", slab.update, (periods == 13,)), ("DELETE", slab.delete, (True,))]:
            with stage.phase(f"{name} of {slab.rows} rows"):
                stage.finish(background(step, stage.chance.choice(fleet.members), *more))
                stage.record.check(["P23"], slab.sound, f"the {name} of {slab.rows} rows failed")
    slab = Slab(clients, "b", 45)
    with stage.phase(f"COPY of {slab.rows} rows"):
        stage.finish(background(slab.copy, 0))
    with stage.phase(f"UPDATE of {slab.rows} rows, after a COPY that no view reads"):
        stage.finish(background(lambda: (clients.archive(1), slab.update(2))))


def large_faults(stage):
    """Large transactions that meet crashes, an emptied disk, each other, and migrations."""
    fleet, clients, analysts = two_domains(stage)

    def computing():
        fleet.when(lambda status: status.get("large_transaction") or status.get("lag_seconds", 0) > 1, 10)
        sleep(stage.chance.uniform(0, 2))

    def applying(name, writing):
        stage.await_load(writing)
        sleep(stage.chance.uniform(0, 2))
        stage.in_mid_load(f"the fault during the {name}", writing)
    slab, (leader, other, third) = Slab(clients, "b", 30), stage.roles()
    writing = background(slab.copy, other)
    applying("COPY", writing)
    stage.crash("kill the coordinator, during a COPY", leader)
    stage.finish(writing)
    leader, other, third = stage.roles()
    writing = background(slab.update, leader)
    applying("UPDATE", writing)
    with stage.fault("a follower returns empty, during an UPDATE", other, safety=["P13"]):
        fleet.kill(other)
        fleet.wipe_disk(other)
        fleet.start(other)
    stage.finish(writing)
    writing = background(slab.delete, third)
    applying("DELETE", writing)
    stage.crash("kill all, during a DELETE", *fleet.members, down=0)
    stage.finish(writing)
    slabs = [Slab(clients, "b", 25) for _ in range(2)]
    with stage.phase("two COPYs at once, and a green change"):
        stage.finish(*[background(slab.copy, node) for node, slab in enumerate(slabs)],
                     background(analysts.apply, analysts.draft("green", "running_b"), "--retain", "0"))
    with stage.phase("an UPDATE, and a rebuild of another table's view"):
        writing = background(slabs[0].update, 0)
        computing()
        stage.finish(writing, background(analysts.apply, analysts.draft("rebuild", "ranked_a")))
    with stage.phase("a DELETE, and a swap"):
        writing = background(slabs[1].update(1).delete, 1)
        computing()
        stage.finish(writing, background(analysts.apply, analysts.draft("stamp", "ranked_a")))


def disks(stage):
    """Nodes return with old and empty disks: alone, and where they would make a majority with a node that is behind."""
    fleet, _, analysts = stage.open(["joined_a", "ranked_a", "running_a"], a=10)
    analysts.keep_changing([["joined_a", "ranked_a"], ["running_a"]])

    def keep_copy(node):
        with stage.fault("", node):
            fleet.copy_disk(node)
        sleep(4)
    for name, role, harm in [("an old disk", 0, fleet.put_disk_back), ("an empty disk", 0, fleet.wipe_disk), ("an old disk", 1, fleet.put_disk_back)]:
        node = stage.roles()[role]
        if harm == fleet.put_disk_back:
            keep_copy(node)
        stage.aim()
        with stage.fault(f"{'a follower' if role else 'the coordinator'} returns with {name}", node, safety=["P13"]):
            fleet.kill(node)
            harm(node)
            fleet.start(node)
    for name, harm, lag in [("an old disk", fleet.put_disk_back, 1.2), ("an empty disk", fleet.wipe_disk, 1.2), ("an old disk", fleet.put_disk_back, 6)]:
        leader, forgetful, behind = stage.roles()
        if harm == fleet.put_disk_back:
            keep_copy(forgetful)
        stage.aim()
        with stage.fault(f"{name} beside a node that is {lag} s behind", *fleet.members, safety=["P13"]) as fault:
            fleet.kill(behind)
            sleep(lag)
            fleet.kill(leader, forgetful)
            harm(forgetful)
            alone = now()
            fleet.restart(forgetful, behind)
            sleep(12)
            fault["no_majority"].append((alone, now()))
            fleet.start(leader)


def cuts(stage):
    """Links between nodes drop all packets, both ways or one. Clients still reach every node."""
    fleet, _, analysts = stage.open(["joined_a", "ranked_a", "running_a"], a=10)
    analysts.keep_changing([["joined_a", "ranked_a"], ["running_a"]])
    everyone = fleet.members
    for name, role, cut in [("cut off the coordinator", 0, lambda node: fleet.cut([node], everyone)),
                            ("cut off a follower", 1, lambda node: fleet.cut([node], everyone)),
                            ("the coordinator cannot send", 0, lambda node: fleet.cut([node], everyone, both_ways=False)),
                            ("the coordinator cannot hear", 0, lambda node: fleet.cut(everyone, [node], both_ways=False))]:
        stage.aim()
        node = stage.roles()[role]
        with stage.fault(name, node, safety=["P7"] * (role == 0)):
            cut(node)
            sleep(15)
            fleet.mend()
    for name, role in [("cut a follower from the coordinator", 0), ("cut between the followers", 1)]:
        stage.aim()
        roles = stage.roles()
        ends = [roles[role], roles[2]]
        with stage.fault(name, timing=["P391"]):
            fleet.cut(ends[:1], ends[1:])
            sleep(18)
            fleet.mend()
    stage.aim()
    with stage.fault("cut all from all", *everyone) as fault:
        fleet.cut(everyone, everyone)
        alone = now()
        sleep(14)
        fault["no_majority"].append((alone, now()))
        fleet.mend()


def slow(stage):
    """One node stutters, or its link is capped. Clients of the other two must not notice for more than 10 s."""
    fleet, clients, analysts = stage.open(["joined_a", "ranked_a", "running_a"], a=10)
    for node in fleet.members:
        clients.watch(node, "ranked_a", "sum", "pull")
    analysts.keep_changing([["joined_a"], ["running_a"]], share="15%")
    stutters = stage.chance.sample([(0.095, 0.005), (0.45, 0.05), (0.95, 0.05), (1.9, 0.1), (0.075, 0.025)], 2)
    for role, who in [(1, "a follower"), (0, "the coordinator")]:
        stopped, running = stutters[role]
        stage.aim()
        node = stage.roles()[role]
        with stage.fault(f"{who} stops for {stopped} s and runs for {running} s", node, timing=["P49"]):
            fleet.stutter(node, stopped, running, 20)
        stage.aim()
        node, rate = stage.roles()[role], stage.chance.choice(["500kbit", "2mbit"] if role else ["1mbit", "8mbit"])
        with stage.fault(f"the link of {who} is capped at {rate}", node, timing=["P49"]):
            fleet.cap(node, rate)
            sleep(25)
            fleet.mend()


def storm(stage):
    """Five nodes. Two at a time are killed, paused, cut off or emptied, at random moments, so a majority is always well."""
    fleet, _, analysts = stage.open(["joined_a", "ranked_a", "running_a"], nodes=5, a=10)
    analysts.keep_changing([["joined_a", "ranked_a"], ["running_a"]])

    def harm(node, how, delay, seconds):
        sleep(delay)
        dict(pause=fleet.freeze, cut=lambda node: fleet.cut([node], fleet.members)).get(how, fleet.kill)(node)
        sleep(seconds)
        if how == "empty":
            fleet.wipe_disk(node)
        dict(pause=fleet.thaw, cut=lambda _: fleet.mend()).get(how, fleet.start)(node)
    for turn in range(6):
        stage.aim()
        nodes = stage.roles()[turn % 2:][:2]
        hows = stage.chance.sample(["kill", "kill", "pause", "pause", "empty"] + ["cut"] * stage.isolated, 2)
        with stage.fault(f"turn {turn}: {hows[0]} {'a follower' if turn % 2 else 'the coordinator'}, {hows[1]} a follower", *nodes,
                         safety=["P13"] * ("empty" in hows)):
            join([background(harm, node, how, stage.chance.uniform(0, 3), stage.chance.choice([1, 4, 16])) for node, how in zip(nodes, hows)], 60)


def mixture(stage):
    """Large transactions, heavy writes, migrations, cancels and faults, all at once and at random."""
    fleet, clients, analysts = stage.open(["paired_a", "grouped_a", "joined_b", "ranked_b", "lagged_b"], a=4, b=4)
    analysts.keep_changing([["grouped_a"], ["joined_b", "lagged_b"], ["ranked_b"]], share="50%")
    going, nodes = [True], fleet.members

    def load(chance):
        while going:
            slab = Slab(clients, "b", chance.choice([4, 11, 17, 22])).copy(chance.choice(nodes))
            for step in (slab.update, slab.delete):
                if going:
                    step(chance.choice(nodes), chance.random() < 0.6)
            sleep(1)

    def overwhelm(chance):
        while going:
            sleep(chance.uniform(5, 15))
            if fleet.when(lambda status: not status.get("set_aside"), 1) and going:
                clients.heavy_write(chance.choice(nodes), "a")
    with stage.phase("all at once", stops=["paired_a"]), ExitStack() as ending:
        ending.callback(going.clear)  # If the scenario is given up, these writers would change the record while it is saved.
        threads = [background(work, random.Random(stage.chance.random())) for work in (load, overwhelm)]
        for turn in range(7):
            sleep(stage.chance.uniform(1, 6))
            for change in stage.chance.sample(stage.record.changes[-3:], min(1, len(stage.record.changes))):
                if analysts.find(fleet.vitals, change, "filling"):
                    threads.append(background(analysts.cancel, change))
            roles, how = stage.roles(), stage.chance.choice(["kill", "kill", "pause", "kill all"])
            node = roles[stage.chance.choice([0, 0, 1])]
            if how == "pause":
                with stage.fault(f"turn {turn}: pause", node, safety=["P7"]):
                    fleet.freeze(node)
                    sleep(5)
                    fleet.thaw(node)
            else:
                stage.crash(f"turn {turn}: {how}", *([node] if how == "kill" else nodes), down=1)
        going.clear()
        analysts.working = False
        stage.finish(*threads)
        stage.record.check(["P26"], fleet.when(lambda status: not status.get("set_aside"), 75), f"still set aside: {fleet.vitals.get('set_aside')}")


SCENARIOS = {each.__name__: each for each in (
    pauses, crashes, mixture, storm, team, steps, heavy, disks, cuts, slow, large_faults, large, budgets)}
