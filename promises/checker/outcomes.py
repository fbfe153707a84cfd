"""Judges the clients of late.py and statements.py."""
from collections import Counter

from .record import NEVER


def judge(judge):
    registers(judge)
    uses(judge)
    baskets(judge)


def superseded_at(write, writes):
    """When the first write was acknowledged that was sent once this one could no longer take effect."""
    over = write.get("over", write["acked"])
    return min([other["acked"] for other in writes if other is not write and other["sent"] >= over], default=NEVER)


def registers(judge):
    """A flushed read has the token of a write that has not failed, and that no acknowledged one has superseded."""
    for read in judge.record.register_reads:
        for key, writes in judge.record.registers.items():
            if any(write["acked"] < read["began"] for write in writes):
                found = read["tokens"].get(key)
                named = [write for write in writes if write["token"] == found and write["sent"] < read["ended"]]
                text = f"node {read['node']}: register {key} has {found}"
                if not judge.check(["P2"], named, read["began"], f"{text}, which nobody wrote"):
                    continue
                standing = [write for write in named if not write["failed"]]
                if judge.check(["P20"], standing, read["began"], f"{text}, of {named[0]['name']}, which failed"):
                    judge.check(["P2", "P388"], any(superseded_at(write, writes) > read["began"] for write in standing), read["began"],
                                f"{text}, of {standing[0]['name']}, which was over at {standing[0]['over']:.1f}, before a later write was sent")


def uses(judge):
    """A statement means what it would under a definition that was live at some moment while it ran."""
    for use in judge.record.uses:
        widening = judge.record.widenings.get(use["column"], dict(began=NEVER, ended=NEVER))
        right = [use["old"]] * (use["began"] < widening["ended"]) + [use["new"]] * (use["ended"] > widening["began"])
        judge.check(["P32", "P389"], use["got"] in right, use["began"], f"node {use['node']}: {use['name']} gave {use['got']}, and not {right}")


def baskets(judge):
    """Each token that was put into a row is taken out once, or is there in the end."""
    entries = judge.record.baskets
    if not any(entry.get("last") for entry in entries):
        return
    taken, perhaps = (Counter(token for entry in entries if entry["outcome"] == outcome for token in entry["taken"]) for outcome in ("acknowledged", "unknown"))
    for entry in entries:
        if token := entry["put"]:
            text = f"node {entry['node']}: token {token}, whose commit was {entry['outcome']}, was found {taken[token]} times"
            if entry["outcome"] == "failed":
                judge.check(["P20"], not taken[token] and not perhaps[token], entry["began"], text)
            else:
                lost = entry["outcome"] == "acknowledged" and not taken[token] and not perhaps[token]
                judge.check(["P19", "P390"], taken[token] <= 1 and not lost, entry["began"], text)
