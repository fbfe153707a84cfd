"""Gives a scenario its folder, ports and clusters, and cleans up after it."""
import os
import shutil
import signal
import sys
import tempfile
import traceback

from .cluster import Cluster


class Harness:
    """FAULTS_PORT is the first of the ports; FAULTS_KEEP names a folder for the nodes' logs."""

    def __init__(self, launcher):
        self.launcher = os.path.abspath(launcher)
        self.port = int(os.environ.get("FAULTS_PORT", 11610))
        self.folder = tempfile.mkdtemp(prefix="faults-")
        # Keeps the nodes' logs in this folder; there is no gain to measure. Off, so that a probe that runs to its end leaves nothing behind.
        # Set it to look into a failure; promises/run always does. No journal entry or page in docs/ covers it.
        self.keep = os.environ.get("FAULTS_KEEP")
        self.clusters, self.cleanups = [], []
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))

    def __enter__(self):
        return self

    def __exit__(self, kind, error, _):
        ended = [f"node {node} of cluster {number} had ended with exit status {process.returncode}:\n{cluster.last_lines(node)}"
                 for number, cluster in enumerate(self.clusters) for node, process in cluster.processes.items()
                 if process.poll() not in (None, 0, -signal.SIGKILL, 128 + signal.SIGTERM)]
        if ended or (kind and not (kind is SystemExit and not error.code)):
            self.keep = self.keep or tempfile.mkdtemp(prefix="node-logs-")
            print(*ended, f"The nodes' logs are in {self.keep}", sep="\n", flush=True)
        for cleanup in [cluster.stop for cluster in self.clusters] + self.cleanups:
            cleanup()
        if self.keep:
            os.makedirs(self.keep, exist_ok=True)
            for number, cluster in enumerate(self.clusters):
                for node in cluster.processes:
                    shutil.copy(cluster.log_file(node), os.path.join(self.keep, f"cluster-{number}-node-{node}.log"))
        shutil.rmtree(self.folder, ignore_errors=True)
        if kind and issubclass(kind, Exception):
            traceback.print_exception(error)
            sys.exit(2)

    def cluster(self, nodes=3, **options):
        number = len(self.clusters)
        folder = os.path.join(self.folder, f"cluster-{number}")
        self.clusters.append(Cluster(self.launcher, folder, self.port + 10 * number, nodes, **options))
        return self.clusters[-1].found()
