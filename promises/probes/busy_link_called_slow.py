#!/usr/bin/python3
"""Usage: busy_link_called_slow.py LAUNCHER [MEGABITS]     (as root, for a network namespace of its own)

Each of eight nodes can receive 200 Mbit/s. A migration joins 400 MB of rows that all have one key, so they all go to one node.
Then it is made again by another key, and in the middle of that shuffle the receiver's link falls to 20 Mbit/s.

Expected: no node is called slow in the first migration, and the receiver is within 6 s in the second.
At 0.3 the receiver was called slow in the first, and all shards went back to a checkpoint.
"""
import os
import re
import subprocess
import sys

if os.geteuid():
    print("This probe needs root.")
    sys.exit(2)
if "IN_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "IN_NAMESPACE": "1"})
from small_case import *

from checker.cluster import wait_until
from checker.fleet import Fleet

MEGABITS = int(sys.argv[2]) if len(sys.argv) > 2 else 200
TABLES = BEATS + """
CREATE TABLE tariffs (id INT PRIMARY KEY, n INT NOT NULL);
CREATE TABLE parcels (id INT PRIMARY KEY, first INT NOT NULL, second INT NOT NULL, label TEXT NOT NULL);
"""
NOISE = " || ".join(f"md5(i || '{salt}')" for salt in range(25))


def joined(key):
    return f"CREATE MATERIALIZED VIEW by_{key} AS SELECT p.id, label, t.id AS tariff FROM parcels p JOIN tariffs t ON t.n = p.{key};\n"


def tc(command):
    return subprocess.run(["tc", *command.split()], check=True, capture_output=True, text=True).stdout


def cap(node, megabits):
    tc(f"class replace dev switch parent 1: classid 1:{node + 1} htb rate {megabits}mbit quantum 9000")


def queued_bytes(node):
    size, unit = re.search(r"backlog (\d+)(\w?)b", tc(f"-s class show dev switch classid 1:{node + 1}")).groups()
    return int(size) << {"": 0, "K": 10, "M": 20}[unit]


def logged(fleet, words):
    return [line.strip() for node in fleet.members for line in open(fleet.log_file(node)) if words in line]


with Harness(sys.argv[1]) as harness:
    # A queue on the sender's own device would be kept short by its kernel, and BBR would keep any short. Linux's default fills it.
    for command in ("ip link set lo up mtu 9000", "ip link add name switch txqueuelen 100 type ifb", "ip link set switch up mtu 9000",
                    "sysctl -q net.ipv4.tcp_congestion_control=reno", "tc qdisc add dev lo ingress",
                    "tc filter add dev lo ingress u32 match u32 0 0 action mirred egress redirect dev switch"):
        subprocess.run(command.split(), check=True)
    fleet = Fleet(harness, None, 8, True, shards=8, memory="1400m")
    tc("qdisc add dev switch root handle 1: htb")
    for node in fleet.members:
        cap(node, MEGABITS)
        for other in set(fleet.members) - {node}:
            fleet.on_packets("caps", other, node, f"meta priority set 1:{node + 1}")
    fleet.found()
    assert apply(fleet, TABLES)[0] == 0
    fleet.sql("INSERT INTO tariffs VALUES (1, 1), (2, 2)")
    for part in range(25):
        fleet.sql(f"INSERT INTO parcels SELECT i, 1, 2, {NOISE} FROM generate_series({part * 20000}, {part * 20000 + 19999}) i", part % 8)
    fleet.sql("FLUSH")
    assert fleet.wait_healthy(120) is not None

    alarms, resets, watch, began = logged(fleet, "is slow: "), logged(fleet, "abandoning"), Watch(fleet), now()
    code, output = apply(fleet, TABLES + joined("first"))
    assert code == 0, output
    say(f"the migration took {now() - began:.1f} s")
    watch.stop()
    assert fleet.wait_healthy(180) is not None
    alarms, resets = set(logged(fleet, "is slow: ")) - set(alarms), set(logged(fleet, "abandoning")) - set(resets)
    print(*sorted(alarms | resets), sep="\n")
    say(f"{len(alarms)} false alarms, {len(resets)} returns to a checkpoint")

    background(apply, fleet, TABLES + joined("first") + joined("second"))
    assert wait_until(lambda: max(map(queued_bytes, fleet.members)) > 1 << 20, 60) is not None, "no link filled"
    receiver = max(fleet.members, key=queued_bytes)
    verdict = f"{receiver} is slow: a test of its network"
    before = len(logged(fleet, verdict))
    cap(receiver, 20)
    found = wait_until(lambda: len(logged(fleet, verdict)) > before, 20, pause=0.1)
    say(f"node {receiver}, once capped, was " + ("not found" if found is None else f"found after {found:.1f} s"))
sys.exit(int(bool(alarms or resets or found is None or found > 6)))
