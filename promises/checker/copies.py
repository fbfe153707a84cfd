"""Judges the copies of views that subscribers and a consumer of Kafka kept."""
from collections import defaultdict

from .record import NEVER


def judge(judge):
    record = judge.record
    stamps = defaultdict(set)  # A view's rows do not say under which definition they are. Its checksum view's do, at the same version.
    for copy in record.copies:
        for mark in copy["marks"] if copy["how"] == "sum" else ():
            stamps[copy["family"], mark["position"][0]].update(row[4] for row in mark["rows"])
    points = {}
    for copy in record.copies:
        judge_marks(judge, copy, stamps, points)
    if record.topic is not None:
        judge_topic(judge, next(copy for copy in record.copies if copy["view"] == record.sunk_view))


def judge_marks(judge, copy, stamps, points):
    family, name, last = copy["family"], f"the subscriber of {copy['view']}", None
    for mark in copy["marks"]:
        (version, point), at = mark["position"], mark["at"]
        part = dict(family=family, how=copy["how"], rows=mark["rows"], warned=False)
        witness = dict(family=family, how="sum", rows=[(0, 0, 0, 0, stamp) for stamp in stamps[family, version]])
        read = dict(node=mark["node"], began=at, ended=at, parts=[part, witness], at_stake=["P84"])
        if not witness["rows"] or not judge.decode(read, part):
            continue
        judge.rows(read, part)
        judge.owed(read, part)
        judge.one_point(read, [part])
        judge.check(["P84"], points.setdefault(point, part["places"]) == part["places"], at, f"{name} has other writes at point {point} than another")
        judge.check(["P86"], any(change["versions"][family] == part["version"] and change["live"] is not False and change["visible_from"] < at
                                 for change in judge.changes[family]), at, f"{name} got {part['version']}, which was not live")
        if last:
            judge.check(["P85"], all(part["places"].get(lane, 0) >= place for lane, place in last["places"].items()), at, f"{name} lost a write")
        last = part
    unjudged = sum(not stamps[family, mark["position"][0]] for mark in copy["marks"])
    judge.check(["P84"], 20 * unjudged <= len(copy["marks"]), judge.record.ended, f"{name} has {unjudged} marks of versions that its checksum view lacks")
    live = [change for change in judge.changes[family] if change["live"]][-1]["versions"][family]
    judge.check(["P85", "P86"], last and last["lacks_since"] == NEVER and last["version"] == live, judge.record.ended,
                f"in the end {name} lacks an acknowledged write or the live version")


def judge_topic(judge, copy):
    """The sink began before the subscriber, so what that saw of each key must be the end of the key's records."""
    topic, at = judge.record.topic, judge.record.ended
    for key in topic.keys() | copy["values"].keys():
        values, seen = [None] + topic.get(key, []), copy["values"].get(key, [None])
        judge.check(["P88"], values[-len(seen):] == seen and all(a != b for a, b in zip(values, values[1:])), at,
                    lambda: f"the topic has {values[-len(seen) - 1:][-12:]} for the key {key}, and the view had {seen[-12:]}")
