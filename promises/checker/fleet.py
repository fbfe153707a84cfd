"""The nodes, with what a plain cluster lacks: links that can be cut or capped, disks that go back, and a watcher."""
import glob
import json
import os
import shutil
import subprocess
import time
import urllib.request

from .cluster import Cluster, background, now, say, wait_until

FIRST_GROUP_ID = 47000
MOST_NODES = 8


class Fleet(Cluster):
    """In a network namespace of the checker's own, each node runs under a group id, by which nftables knows its packets."""

    def __init__(self, harness, record, nodes, isolated, **options):
        super().__init__(harness.launcher, os.path.join(harness.folder, "cluster"), harness.port, nodes, **options)
        harness.clusters.append(self)
        self.record, self.isolated = record, isolated
        self.harmed, self.killed = set(), set()
        self.launchers = {}  # Of the nodes that run another release.
        self.vitals, self.vitals_at, self.watching = {}, 0, True
        if isolated:
            self.mark_links()

    def host(self, node):
        return f"host{node}"

    def command(self, node):
        peers = range(self.peers_known[node])
        return [self.launchers.get(node, self.launcher), "node", "--dir", self.node_folder(node), "--id", str(node),
                "--cluster", "promises", "--founders", str(self.founders), "--shards", str(self.shards), "--memory", self.memory,
                "--hosts", ",".join(map(self.host, peers)), "--peers", ",".join(f"127.0.0.1:{self.port + p}" for p in peers)]

    def start(self, node, *flags):
        command = [*self.command(node), *flags]
        with open(self.log_file(node), "ab") as log:
            self.processes[node] = subprocess.Popen(command, stdout=log, stderr=log, stdin=subprocess.DEVNULL,
                                                    group=FIRST_GROUP_ID + node if self.isolated else None)
        say(f"start {node}")

    def kill(self, *nodes, **options):
        self.killed.update(self.processes[node] for node in nodes if self.is_running(node))
        super().kill(*nodes, **options)

    def stop(self):
        self.watching = False
        super().stop()

    def restart(self, *nodes):
        for node in nodes:
            self.start(node)

    def may_exit(self, *nodes):
        """If one does before its next start, it is neither blamed nor started again."""
        self.killed.update(self.processes[node] for node in nodes)

    # Watching

    def call_console(self, node, name, body, seconds):
        request = urllib.request.Request(f"http://127.0.0.1:{self.port + 600 + node}/api/{name}",
                                         json.dumps(body).encode(), {"Content-Type": "application/json"})
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=seconds)

    def api(self, name, body=None, seconds=1.5):
        """The answer of the first unharmed node that gives one, or None."""
        for node in sorted(self.members, key=lambda node: node in self.harmed):
            try:
                with self.call_console(node, name, body or {}, seconds) as answer:
                    return json.load(answer)
            except (OSError, ValueError):
                continue
        return None

    def watch(self):
        """Samples the status, and notes any node that exits by itself. Such a node is started again."""
        def loop():
            while self.watching:
                began, vitals = now(), self.api("vitals")
                if vitals and vitals.get("status"):
                    self.vitals, self.vitals_at = vitals["status"], began
                    self.record.samples.append(dict(at=began, set_aside=self.vitals.get("set_aside", []), migrations=[
                        {key: each.get(key) for key in ("id", "author", "message", "phase", "work", "unsaved_work")}
                        | dict(generation=self.vitals.get("generation"))
                        for each in self.vitals.get("migrations", [])]))
                for node, process in list(self.processes.items()):
                    if self.watching and process.poll() is not None and process not in self.killed:
                        self.killed.add(process)
                        self.record.check(["P50"], False, f"node {node} exited by itself with {process.returncode}:\n{self.last_lines(node)}")
                        self.start(node)
                time.sleep(0.25)
        background(loop)

    def when(self, condition, seconds):
        """Waits for a status, taken from now on, that meets the condition. Says whether one came."""
        asked = now()
        return wait_until(lambda: self.vitals_at > asked and condition(self.vitals), seconds, pause=0.05) is not None

    def coordinator(self):
        if not self.when(lambda status: status.get("coordinator") is not None, 60):
            raise RuntimeError("no coordinator")
        return self.vitals["coordinator"]

    # Disks

    def copy_disk(self, node):
        """A copy as a snapshot of the volume would take it."""
        copy = self.node_folder(node) + ".old"
        shutil.rmtree(copy, ignore_errors=True)
        self.freeze(node)
        time.sleep(0.1)
        subprocess.run(["cp", "-a", self.node_folder(node), copy], check=True)
        self.thaw(node)

    def put_disk_back(self, node):
        self.wipe_disk(node)
        os.rename(self.node_folder(node) + ".old", self.node_folder(node))
        say(f"old disk for {node}")

    def wipe_disk(self, node):
        shutil.rmtree(self.node_folder(node))

    def files(self, node, pattern):
        return sorted(glob.glob(os.path.join(self.node_folder(node), pattern), recursive=True))

    # Links

    def nft(self, script):
        if not self.isolated:
            raise RuntimeError("faults of the network need root, unshare, nft and tc")
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def mark_links(self):
        rules = "".join(f"meta skgid {FIRST_GROUP_ID + a} tcp dport {self.port + 300 + b} ct mark set {mark(a, b)}\n"
                        for a in range(MOST_NODES) for b in range(MOST_NODES) if a != b)
        self.nft("table inet links {\nchain marks {\ntype filter hook output priority -10\n" + rules + "}\n"
                 "chain caps {\ntype filter hook output priority 0\n}\nchain cuts {\ntype filter hook input priority 0\n}\n}\n")

    def on_packets(self, chain, sender, receiver, action):
        self.nft(f"add rule inet links {chain} ct mark {mark(sender, receiver)} ct direction original {action}\n"
                 f"add rule inet links {chain} ct mark {mark(receiver, sender)} ct direction reply {action}\n")

    def cut(self, senders, receivers, both_ways=True):
        say(f"cut {senders} {'<->' if both_ways else '->'} {receivers}")
        for a in senders:
            for b in set(receivers) - {a}:
                self.on_packets("cuts", a, b, "drop")
                if both_ways:
                    self.on_packets("cuts", b, a, "drop")

    def part(self, *groups, action="meta l4proto tcp reject with tcp reset"):
        """From one moment on, only nodes that share a group reach each other."""
        self.nft("flush chain inet links cuts\n" + "".join(
            f"add rule inet links cuts ct mark {mark(a, b)} tcp flags & rst == 0 {action}\n" for a in self.members for b in self.members
            if a != b and not any(a in group and b in group for group in groups)))
        say(f"part into {groups}")

    def cap(self, node, rate):
        """All that the node sends shares one queue of that rate, and all that it receives another."""
        say(f"cap {node} at {rate}")
        subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], stderr=subprocess.DEVNULL)
        subprocess.run(["tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb"], check=True)
        for queue in ("1:1", "1:2"):
            subprocess.run(["tc", "class", "add", "dev", "lo", "parent", "1:", "classid", queue, "htb", "rate", rate,
                            "quantum", "9000"], check=True)
        for other in set(self.members) - {node}:
            self.on_packets("caps", node, other, "meta priority set 1:1")
            self.on_packets("caps", other, node, "meta priority set 1:2")

    def mend(self):
        self.nft("flush chain inet links cuts\nflush chain inet links caps\n")
        say("links mended")


def mark(caller, callee):
    return 256 + 16 * caller + callee
