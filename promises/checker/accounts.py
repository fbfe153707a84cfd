"""Judges what users were allowed and refused, against the changes that were made to them."""
from .outcomes import superseded_at
from .record import NEVER

ROLES = ["read", "write", "migrate", "admin"]
OPEN_SECONDS = 1  # A change holds for open connections within this time, and for logins at once.


def judge(judge):
    record = judge.record
    for attempt in record.attempts:
        if attempt["outcome"] == "unavailable":
            continue
        changes = [dict(sent=-NEVER, acked=-NEVER, role=None, password=None), *record.accounts[attempt["user"]]]
        since = max(attempt["began"] - OPEN_SECONDS, attempt["logged_in"])
        possible = [change for change in changes
                    if change["sent"] < attempt["ended"] and superseded_at(change, changes) > since and not change.get("failed")]
        entitled = [change["role"] and change["password"] == attempt["password"] and ROLES.index(change["role"]) >= ROLES.index(attempt["needs"])
                    for change in possible]
        text = (f"node {attempt['node']}: {attempt['user']} was {attempt['outcome']} to {attempt['needs']} {attempt['through']},"
                f" {attempt['began'] - possible[0]['acked']:.1f} s after {possible[0].get('name')} was acknowledged; {attempt['error']}")
        if attempt["outcome"] == "allowed":
            judge.check(["P60", "P64"], any(entitled), attempt["began"], text)
        elif not any(attempt["node"] in fault["excused"] for fault in judge.faults_at(attempt["logged_in"], attempt["ended"])):
            judge.check(["P64"], not all(entitled), attempt["began"], text)
