"""Judges P6 for one view of one migration. `seen` is a list of times, each with what the status then said of the migration."""
import re
import time
from collections import defaultdict
from datetime import datetime

from . import graph
from .analysts import work_of
from .cluster import now

SETTLED_SECONDS = 2  # A step counts as finished once the status has shown it so for this long.
RANGE_SECONDS = 15  # The longest that one step of a scan may take.


def side_backfills(logs):
    """For each migration and view, what the coordinators logged of the backfills of its changelog and its checks, in order.

    Each entry is a time, which backfill it was, and the rows that it read again, or None if it had finished."""
    entries = defaultdict(list)
    for path in logs:
        with open(path, errors="replace") as log:
            for at, migration, rows, backfill, view in re.findall(
                    r"^(\S+ \S+) .* migration (\d+) (?:read (\d+) rows again for|has filled) the (changelog|check \d+) of (.*)$",
                    log.read(), re.MULTILINE):
                entries[int(migration), view].append(
                    (now() - time.time() + datetime.fromisoformat(at).timestamp(), backfill, int(rows) if rows else None))
    return {key: sorted(each, key=lambda entry: entry[0]) for key, each in entries.items()}


def excused_rereads(seen, entries, has_two):
    """When and how many rows a changelog read again, or a check that had not been finished for SETTLED_SECONDS of one generation.

    A running sum's check gets no such excuse, as redo_limits judges its second backfill."""
    def lasted(finished_at):
        generation = next((migration.get("generation") for at, migration in reversed(seen) if at <= finished_at), None)
        return any(at >= finished_at + SETTLED_SECONDS and migration.get("generation") == generation for at, migration in seen)
    settled, excused = set(), []
    for at, backfill, rows in entries:
        if rows is None:
            settled |= {backfill} if lasted(at) else set()
        elif backfill == "changelog" or not (has_two or backfill in settled):
            excused.append((at, rows))
    return excused


def verdicts(view, seen, side_entries):
    """Whether P6 held, when, and why not, for each loss of the view's work after its backfill was shown finished.

    The status counts the backfills of a changelog and of a check under their view, though they can outlast the view's. So exactly
    the rows that they read again are not held against the view."""
    has_two = graph.kind_of(view) == "running"  # The others have nothing else that is left to lose.
    rereads = excused_rereads(seen, side_entries, has_two)
    limits, may_redo, lost_before = redo_limits(view, seen) if has_two else {}, 0, {}
    since, with_rereads = None, 0
    for place, ((before, earlier), (at, migration)) in enumerate(zip([(0, None)] + seen, seen)):
        may_redo = limits.get(place - 1, may_redo)
        limit = max(may_redo, with_rereads, lost_before.get(migration.get("generation"), 0))
        if since is not None and (work_of(migration, view, "rows_written") == 0
                                  or work_of(migration, view, "rows_redone") > max(limit, work_of(earlier, view, "rows_redone"))):
            saved = work_of(earlier, view, "rows_written", saved_only=True) > 0
            yield before - since < SETTLED_SECONDS and not saved, before, (
                f"had shown the backfill of {view} finished for {before - since:.1f} s ({'in a' if saved else 'in no'} checkpoint), and did it again")
            since = None
        elif since is None and is_read_on(migration, view):
            since, lost_before = at, earlier_loss(view, seen[:place + 1]) if has_two else {}
            # The status shows those rows a moment after the log does.
            with_rereads = work_of(migration, view, "rows_redone") + sum(rows for then, rows in rereads if then > at - SETTLED_SECONDS)


def is_read_on(migration, view):
    return work_of(migration, view, "rows_written") > 0 and work_of(migration, view + "_sum", "rows_read") > 0


def redo_limits(view, seen):
    """How high `rows_redone` may rise after each sample in which a second backfill of the view was seen to scan.

    Two backfills share a pass at first, but resume with one each, so one can outlast the other. The status adds them up. That one
    may lose what no checkpoint had held for SETTLED_SECONDS, and nothing once it has read its last row."""
    def new_rows(migration):
        return work_of(migration, view, "rows_read") - work_of(migration, view, "rows_redone")
    limits = {}
    for place, ((_, earlier), (at, migration)) in enumerate(zip(seen, seen[1:]), 1):
        if is_read_on(earlier, view) and is_read_on(migration, view) and new_rows(migration) > new_rows(earlier):
            limits[place] = redone_after_a_loss(view, seen[:place + 1], SETTLED_SECONDS)
    return limits | {max(limits, default=0): 0}


def earlier_loss(view, seen):
    """How high `rows_redone` may rise in the last sample's generation, if the view has been reading its predecessor's lost rows.

    Rows count as redone when they are read, which a second backfill may still be doing when the first has finished."""
    generation = seen[-1][1].get("generation")
    before = [(at, migration) for at, migration in seen if migration.get("generation") != generation]
    if not before or work_of(seen[-1][1], view, "rows_redone") <= work_of(before[-1][1], view, "rows_redone"):
        return {}
    return {generation: redone_after_a_loss(view, before, min(RANGE_SECONDS, SETTLED_SECONDS + longest_unsaved(view, before)))}


def longest_unsaved(view, seen):
    """The longest that the view's saved rows stood still, late in the last sample's generation.

    A checkpoint is cut after each range, and a range outlasts a second only beside epochs that hold up checkpoints too."""
    end, last = seen[-1]
    saved_at = {}
    for at, migration in seen:
        if migration.get("generation") == last.get("generation") and at >= end - RANGE_SECONDS:
            saved_at.setdefault(work_of(migration, view, "rows_read", saved_only=True), at)
    times = [*saved_at.values(), end]
    return max(later - earlier for earlier, later in zip(times, times[1:]))


def redone_after_a_loss(view, seen, seconds):
    """What `rows_redone` comes to if the view loses, at the last sample, all that no checkpoint had held for so many seconds."""
    at, last = seen[-1]
    kept = max((work_of(migration, view, "rows_read", saved_only=True) for then, migration in seen if then <= at - seconds), default=0)
    return work_of(last, view, "rows_redone") + work_of(last, view, "rows_read") - kept
