"""A scenario in which nodes of two releases serve side by side."""
import signal

from .clients import Slab
from .cluster import background
from .fleet import Fleet
from .operations import expect, must


def rolling_upgrade(stage):
    """From the last release, one node at a time: with a hold, migrations, a load under way and a view that is set aside."""
    if not stage.previous_launcher:
        raise RuntimeError("rolling_upgrade needs --previous LAUNCHER")
    new_launcher, promises = stage.harness.launcher, ["P79"]

    def old_fleet(*arguments):
        fleet = Fleet(*arguments)
        fleet.launcher = stage.previous_launcher
        return fleet
    fleet, clients, analysts = stage.open(["paired_a", "ranked_a", "running_a", "joined_b", "ranked_b"], new_fleet=old_fleet, a=4, b=4)
    expect(stage, promises, (0,), "upgrade", "--hold")
    old_level = analysts.command("upgrade")[1]["feature_level"]
    held = analysts.apply(analysts.draft("green", "running_a"), "--hold")
    must(stage, promises, held["code"] == 0, "the last release holds no change")
    analysts.keep_changing([["ranked_a"], ["joined_b"]], share="30%")

    def replace(node, how=signal.SIGTERM):
        fleet.kill(node, how=how)
        fleet.launchers[node] = new_launcher
        fleet.start(node)
        # The status may still be from before the stop.
        must(stage, ["P50"], fleet.when(lambda _: fleet.attempt("SELECT count(*) FROM rates", node), 120), f"node {node} does not serve again")

    def raise_level(_):
        fleet.launcher = new_launcher
        expect(stage, promises, (0,), "upgrade", "--finish")

    def beside_a_load(name, step, node=None, set_aside=False):
        with stage.fault(name, *{node} - {None}, safety=promises, stops=["paired_a"]):
            others = [other for other in fleet.members if other != node]
            threads = []
            if set_aside:
                threads.append(background(clients.heavy_write, others[0], "a"))
                fleet.when(lambda status: status.get("set_aside"), 20)
            slab = Slab(clients, "b", 20)
            threads.append(background(slab.copy, others[1]))
            stage.await_load(threads[-1])
            stage.in_mid_load(name, threads[-1])
            if set_aside and not fleet.vitals.get("set_aside"):
                stage.miss(f"{name}: no view is set aside")
            step(node)
            stage.finish(*threads)
            await_views()

    def await_views():
        must(stage, ["P26", *promises], fleet.when(lambda status: not status.get("set_aside"), 75),
             f"still set aside after 75 s: {fleet.vitals.get('set_aside')}")

    beside_a_load("upgrade a follower", replace, stage.roles()[1])
    first, = fleet.launchers
    second, third = [node for node in stage.roles() if node != first]
    # A planned stop would last until the load had ended. So that the new release inherits it, this node is killed.
    beside_a_load("upgrade the coordinator", lambda node: replace(node, signal.SIGKILL), second, set_aside=True)
    with stage.fault("upgrade the last node, while the heavy write is undone", third, safety=promises, stops=["paired_a"]):
        undoing = background(clients.heavy_write, first, "a")
        fleet.when(lambda status: status.get("set_aside"), 20)
        replace(third)
        stage.finish(undoing)
        await_views()
    beside_a_load("raise the feature level", raise_level, set_aside=True)
    level = analysts.command("upgrade")[1]["feature_level"]
    stage.record.check(promises, level > old_level, f"the feature level went from {old_level} to {level}")
    must(stage, promises, fleet.when(lambda status: analysts.find(status, held, "held"), 120), f"the hold is gone: {fleet.vitals}")
    analysts.promote(held)
    stage.crash("kill all, after the upgrade", *fleet.members, down=0, safety=promises)
