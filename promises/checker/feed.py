"""The tables that follow Kafka, and the judgement of their reads.

Transaction N adds three rows to `events`, which has no key, so a record that lands twice shows. It sets the three rows of `latest` to N.
"""
from itertools import accumulate

ROWS = 3  # One for each partition of Feeder.java.
SQL = """
CREATE TABLE events (id INT NOT NULL, n INT NOT NULL);
CREATE TABLE latest (id INT PRIMARY KEY, n INT NOT NULL);
CREATE MATERIALIZED VIEW events_total AS SELECT count(*) AS events, coalesce(sum(n), 0) AS total FROM events;
CREATE MATERIALIZED VIEW latest_range AS SELECT count(*) AS keys, coalesce(min(n), 0) AS low, coalesce(max(n), 0) AS high FROM latest;
"""
QUERY = "SELECT events, total, keys, low, high FROM events_total, latest_range"


def judge(judge):
    record = judge.record
    committed = [t for t in record.feed if t["commits"]]
    totals = accumulate(t["n"] for t in committed)
    places = {(0, 0, 0, 0, 0): 0} | {(ROWS * place, ROWS * total, ROWS, t["n"], t["n"]): place
                                     for place, (t, total) in enumerate(zip(committed, totals), 1)}
    whole = []
    for read in sorted(record.feed_reads, key=lambda read: read["began"]):
        place = places.get(read["row"])
        if judge.check(["P57"], place is not None and (not place or committed[place - 1]["sent"] < read["ended"]), read["began"],
                       f"node {read['node']}: no transaction of Kafka leaves {read['row']} (events, their sum, keys, lowest, highest)"):
            floor = max((each["place"] for each in whole[-100:] if each["ended"] < read["began"]), default=0)
            judge.check(["P15", "P57"], place >= floor, read["began"], f"node {read['node']}: Kafka's tables went back by {floor - place}")
            whole.append(dict(read, place=place))
    for node in {read["node"] for read in record.feed_reads}:
        reads = iter([read for read in whole if read["node"] == node])
        read = next(reads, None)
        for place, transaction in enumerate(committed, 1):
            while read and read["place"] < place:
                read = next(reads, None)
            judge.timely(["P3"], node, transaction["acked"], read["ended"] if read else record.ended, judge.lags, [],
                         f"the views of Kafka's tables on node {node} lacked a transaction")
        judge.check(["P57"], read or not committed, record.ended, f"in the end node {node} lacks a transaction of Kafka")
