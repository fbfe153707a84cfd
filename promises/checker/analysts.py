"""Those who change the graph. Each change touches only its own families, by `--select`, so others may run beside it."""
import itertools
import json
import os
import random
import re
import time

from . import graph
from .clients import join
from .cluster import background, now, say
from .record import NEVER

PATIENCE = 240
SHAPES, KEEPS = (5, 7, 9, 11, 17, 19, 23, 29), (7, 11, 13, 17, 19, 23)


class Analysts:
    def __init__(self, fleet, record, seed, views):
        self.fleet, self.record, self.chance = fleet, record, random.Random(f"{seed} analysts")
        self.live = dict.fromkeys(record.families, graph.FIRST)
        self.stamps, self.folders = itertools.count(1), itertools.count()
        self.threads, self.working = [], False
        self.views, self.more_sql = views, ""

    def folder(self, versions):
        folder = os.path.join(self.fleet.folder, f"graph-{next(self.folders)}")
        os.makedirs(folder)
        with open(os.path.join(folder, "graph.sql"), "w") as file:
            file.write(graph.tables(self.record.periods) + self.more_sql + "".join(self.views(*each) for each in versions.items()))
        return folder

    def create(self, versions):
        self.set_up(self.folder(versions))

    def add_sql(self, definitions):
        self.more_sql += definitions
        self.create(self.live)

    def declare(self, settings):
        """Applies a shunt.toml."""
        folder = self.folder(self.live)
        with open(os.path.join(folder, "shunt.toml"), "w") as file:
            file.write(settings)
        self.set_up(folder)

    def set_up(self, folder):
        code, output = self.fleet.run("apply", folder, "--yes", timeout=PATIENCE)
        if code != 0:
            raise RuntimeError(f"the apply that sets the scenario up exits with {code}: {output}")

    def command(self, *arguments, timeout=PATIENCE):
        """Runs it again after exit 5, as the contract says. Gives the code, the JSON, and the number of tries."""
        end = now() + timeout
        for tries in itertools.count(1):
            code, output = self.fleet.run(*arguments, "--json", timeout=max(1, end - now()))
            if code != 5 or now() > end:
                lines = [line for line in output.splitlines() if line.startswith("{")]
                return code, json.loads(lines[-1]) if lines else dict(output=output[-300:]), tries

    def edit(self, family, kind, stamp):
        """`green` and `rebuild` need new state, `patch` moves a filter, `extra` redefines a value, `stamp` is metadata."""
        version = self.live[family]._replace(stamp=stamp, fails=kind == "failing")
        field, choices = dict(patch=("keep", KEEPS), extra=("extra", range(1, 8)), stamp=(None, ())).get(kind, ("shape", SHAPES))
        if field:
            version = version._replace(**{field: self.chance.choice([c for c in choices if c != getattr(version, field)])})
        return version

    def draft(self, kind, *families, like=None):
        stamp = next(self.stamps)
        versions = like["versions"] if like else {family: self.edit(family, kind, stamp) for family in families}
        return dict(kind=kind, message=f"change {stamp}", versions=versions, before={family: self.live[family] for family in versions},
                    began=NEVER, visible_from=NEVER, ended=NEVER, code=None, live=None, flags=(), answer={}, tries=0, expected=(0,))

    def arguments(self, change):
        selectors = [word for family in change["versions"] for word in ("--select", f"{family} {family}_sum")]
        return ["apply", self.folder({**self.live, **change["versions"]}), "--yes", "-m", change["message"], *selectors, *change["flags"]]

    def begin(self, change, *flags, expected=(0,)):
        flags += ("--allow-rebuild",) * (change["kind"] == "rebuild")
        change.update(flags=flags, began=now(), expected=expected + (3,) * ("--cpu-share" in flags))
        if "--hold" not in flags:
            change["visible_from"] = change["began"]
        self.record.changes.append(change)
        return change

    def conclude(self, change, *arguments):
        code, answer, tries = self.command(*arguments)
        named = re.search(r"admitted with --cpu-share ([0-9.]+)%", words(answer))
        if code == 3 and named and "--cpu-share" in arguments:  # The share is only there to make the change last.
            place, share = arguments.index("--cpu-share") + 1, f"{min(100, 2 * float(named[1])):.0f}%"
            code, answer, tries = self.command(*arguments[:place], share, *arguments[place + 1:])
        change.update(code=code, answer=answer, tries=change["tries"] + tries)
        say(f"{change['message']}, {arguments[0]} {change['kind']} of {' '.join(change['versions'])} {' '.join(change['flags'])}:"
            f" exit {code} after {now() - change['began']:.1f} s" + ("" if code == 0 else f": {words(answer)[:200]!r}"))
        if arguments[0] == "apply" and "--hold" in change["flags"] and code == 0:
            return change
        change.update(ended=now(), live=True if code == 0 else False if code in (1, 3, 4) else None)
        if code == 0:
            self.live.update(change["versions"])
        return change

    def apply(self, change, *flags, expected=(0,)):
        return self.conclude(self.begin(change, *flags, expected=expected), *self.arguments(change))

    def launch(self, change, *flags, phase="filling", expected=(0,)):
        """Applies it in the background, and returns once the cluster has it in that phase, or it has ended."""
        self.begin(change, *flags, expected=expected)
        change_thread = background(self.conclude, change, *self.arguments(change))
        self.threads.append(change_thread)
        self.fleet.when(lambda status: not change_thread.is_alive() or self.find(status, change, phase), 60)
        return change_thread

    def find(self, status, change, phase):
        for migration in status.get("migrations", []):
            if migration.get("message") == change["message"]:
                change["id"] = migration["id"]
                return migration["phase"] == phase and (phase != "filling" or rows_done(migration) > 0)
        return False

    def cancel(self, change):
        if "id" in change:
            change["expected"] += (4,)
            change["cancel"], answer, _ = self.command("cancel", str(change["id"]))
            change["cancel_answer"] = answer
            change["cancelled"] = answer.get("phase")
            say(f"cancel {change['id']} exits with {change['cancel']}: {answer.get('phase') or words(answer)[:150]}")

    def promote(self, change):
        change["visible_from"] = now()
        return self.conclude(change, "promote", str(change["answer"]["id"]))

    def drop_hold(self, change):
        change["id"] = change["answer"]["id"]
        self.cancel(change)
        change.update(ended=now(), live=False if change["cancel"] == 0 else None, code=4, answer=change["cancel_answer"])

    def revert(self, undone, *flags, expected=(0,)):
        if not undone["live"]:
            return {}
        change = self.draft("revert", like=dict(versions=undone["before"]))
        self.begin(change, *flags, expected=expected)
        return self.conclude(change, "revert", str(undone["answer"]["id"]), "--yes", "-m", change["message"], *flags)

    def keep_changing(self, teams, kinds=("green", "rebuild", "patch", "green", "extra", "stamp"), share="8%"):
        """Each team changes its own families, one change after another."""
        def work(number, families):
            for turn in itertools.count(number):
                if not self.working:
                    return
                some = families if turn % 4 == 3 else [self.chance.choice(families)]
                retain = ("--retain", "0") if self.chance.random() < 0.7 else ()
                change = self.apply(self.draft(kinds[turn % len(kinds)], *some), "--cpu-share", share, *retain)
                if change["live"] is None:
                    return
                time.sleep(0 if change["live"] else 2)
        self.working = True
        self.threads += [background(work, *each) for each in enumerate(teams)]

    def finish(self):
        self.working = False
        join(self.threads, PATIENCE + 10)
        code, answer, _ = self.command("history", timeout=60)
        self.record.history = answer.get("migrations", [])
        self.record.check(["P41"], code == 0, f"history exits with {code}")
        for migration in self.record.history:
            self.record.journals[migration["id"]] = (self.fleet.api("journal", dict(migration=migration["id"]), 5) or {}).get("steps", [])


def words(answer):
    return answer.get("problem", {}).get("message") or answer.get("detail") or answer.get("output", "")


def rows_done(migration):
    return sum(work["rows_read"] + work["rows_written"] for work in migration["work"] + migration["unsaved_work"])


def work_of(migration, view, figure, saved_only=False):
    parts = migration["work"] + ([] if saved_only else migration["unsaved_work"])
    return sum(work[figure] for work in parts if work["name"] == view)
