"""A scenario of uneven machines, whose followers scan pieces of the weakest one's backfills."""
from time import sleep

from . import graph
from .cluster import wait_until
from .fleet import Fleet

WEAK = 0
BORROWS = "scanning pieces of"


class UnevenFleet(Fleet):
    """One node has a single thread for its backfills, and the others four."""

    def command(self, node):
        return [*super().command(node), "--cores", "1" if node == WEAK else "4"]

    def times_joined(self, node):
        with open(self.log_file(node), errors="replace") as log:
            return log.read().count(BORROWS)

    def await_borrower(self, seconds, waits):
        """The next node that begins to scan pieces of another's shard, or None."""
        before = {node: self.times_joined(node) for node in self.members}

        def borrower():
            return next((node for node in self.members if self.times_joined(node) > before[node]), None)
        wait_until(lambda: borrower() is not None or not waits(), seconds, pause=0.02)
        return borrower()


def costly_views(family, version):
    """A condition that every row meets, and that makes a scan last."""
    costly = "strpos(upper(repeat(CAST(id AS TEXT), 1000)), 'X') = 0 AND "
    return graph.views(family, version).replace(" WHERE i.amount %", f" WHERE {costly.replace('(id', '(i.id')}i.amount %").replace(
        " WHERE amount %", f" WHERE {costly}amount %")


def shards_led(status):
    return [node["shards_led"] for node in status["nodes"]]


def borrowers(stage):
    """Followers are killed, paused and cut off while they scan pieces of a weaker node's shards. Then that node is killed."""
    fleet, _, analysts = stage.open(["joined_a", "grouped_a"], new_fleet=UnevenFleet, views=costly_views, a=40)

    def kill(node):
        fleet.kill(node)
        sleep(4)
        fleet.start(node)

    def pause(seconds):
        def harm(node):
            fleet.freeze(node)
            sleep(seconds)
            fleet.thaw(node)
        return harm

    def cut(ends):
        def harm(node):
            fleet.cut([node], ends)
            sleep(8)
            fleet.mend()
        return harm

    faults = [("kill a follower", kill), ("pause a follower", pause(8)), ("pause a follower briefly", pause(1.5)),
              ("cut off a follower", cut(fleet.members)), ("cut a follower from the leader", cut([WEAK])), ("kill the leader", kill)]
    for turn, (name, harm) in enumerate(faults):
        # A node that the last fault harmed first gets half of its shards back. With so few, the weak one is hardly the last to finish.
        fleet.when(lambda status: len(set(shards_led(status))) == 1, 60)
        applying = analysts.launch(analysts.draft("patch" if turn == 1 else "green", stage.record.families[turn % 2]), "--retain", "0")
        borrower = fleet.await_borrower(60, applying.is_alive)
        stage.record.exercised["faults during a loan"] += borrower is not None
        if borrower is None:
            stage.miss(f"{name}: nobody scanned another node's pieces, and the nodes lead {shards_led(fleet.vitals)} shards")
        else:
            sleep(stage.chance.uniform(0, 0.3))
            node = WEAK if name == "kill the leader" else borrower
            with stage.fault(f"{name}, during a loan", *[node] * ("from the leader" not in name)):
                harm(node)
        stage.finish(applying)
