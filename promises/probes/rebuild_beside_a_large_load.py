#!/usr/bin/python3
"""Usage: rebuild_beside_a_large_load.py LAUNCHER [writers | window]

While a COPY of 1.5 million rows is being computed, a small view of another table is changed with --allow-rebuild and --window 15s.

Expected (`window`): the change is refused, or is live within its window (P8).
Expected (`writers`): writes to a third table are acknowledged, and show in its view, within 10 s (P3, P10, P25).
At 0.2: the change is admitted, though it cannot end before the COPY does, and passes its window with its view stopped.
Its start also lets the rest of the COPY in at once, so the writers of all tables wait. With no argument, both are demanded.
"""
import json
import sys

sys.dont_write_bytecode = True
from small_case import BEATS, Harness, Watch, apply, copy, costly_views, now, say, start_large_copy

WINDOW = 15
REST = BEATS + costly_views(40) + "CREATE TABLE refunds (id BIGINT PRIMARY KEY, shop INT NOT NULL, amount INT NOT NULL);"
VIEW = "CREATE MATERIALIZED VIEW refunded AS SELECT amount % {} AS bucket, count(*) AS n FROM refunds GROUP BY 1;"

with Harness(sys.argv[1]) as harness:
    cluster = harness.cluster(3)
    code, output = apply(cluster, REST + VIEW.format(5))
    assert code == 0, output
    copy(cluster, "refunds", 0, 5000)
    watch = Watch(cluster, node=1)
    loading = start_large_copy(cluster, 1_500_000)
    began = now()
    code, output = apply(cluster, REST + VIEW.format(7), "--allow-rebuild", "--window", f"{WINDOW}s", "--json")
    answer = json.loads([line for line in output.splitlines() if line.startswith("{")][-1])
    assert code in (0, 3), output
    took = min(now() - began, answer.get("elapsed_millis", 0) / 1000)
    say(f"apply exits with {code} after {now() - began:.1f} s; the migration took {took:.1f} s of a window of {WINDOW} s,"
        f" its bound was {answer.get('estimate', {}).get('upper_seconds')}, and its classes {[t['class'] for t in answer.get('tables', [])]}")
    loading.join(300)
    broken = dict(window=took > WINDOW, writers=max(watch.stop()) > 10)
    say(f"broken: {broken}")
sys.exit(int(any(broken[name] for name in sys.argv[2:] or broken)))
