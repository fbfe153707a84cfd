"""All that the clients sent and got back. Times are seconds on one clock."""
from collections import Counter

from .cluster import now, say

NEVER = float("inf")


class Record:
    def __init__(self, families, periods):
        self.families, self.periods = families, periods  # periods: for each domain, its first groups / graph.PERIOD
        self.lanes = {}  # lane -> its transactions, in order. A lane ends with a write whose outcome is unknown.
        self.reads = []  # each has parts, one for each family and way of reading it
        self.streams = []  # (node, family, how...) of the readers that do nothing but watch one family
        self.changes = []  # applies and reverts, in the order in which they were asked for
        self.faults = []  # name, began, ended, the nodes that owe no service meanwhile, and the promises at stake
        self.errors = []  # (time, node, who, SQLSTATE, message)
        self.samples, self.history, self.journals = [], [], {}
        self.side_backfills = {}  # (migration, view) -> what the nodes logged of its changelog's and its checks' backfills
        self.checks = []  # (promises, held, time, words): what is judged on the spot
        self.joined, self.left = {}, {}  # node -> when, for those that were added or drained
        self.feed, self.feed_reads = [], []  # the transactions sent to Kafka, and the reads of their views
        self.copies = []  # for each subscriber, its copy's checksums at each mark
        self.sunk_view = self.topic = None  # the view that has a sink, and for each key the values that its topic got
        self.broken_connections = []  # (time, node, who, None, message)
        self.accounts, self.attempts = {}, []  # user -> the changes made to it; and what users tried to do
        self.registers, self.register_reads = {}, []  # key -> the writes to it, some of them given up; and flushed reads of all keys
        self.uses, self.widenings = [], {}  # statements with parameters; and column -> when it went from a date to a timestamp
        self.baskets = []  # the transactions that put a token into a shared row, or took the row away
        self.converted_at_millis = 0  # by the wall clock: the upgrade that converts folders starts unfinished migrations over
        self.exercised = Counter()
        self.began = self.writers_stopped = self.ended = NEVER
        self.stall = self.load = 0  # the checker's own longest pause, and the machine's highest load

    def check(self, promises, held, words):
        self.checks.append((promises, bool(held), now(), "" if held else words))
        if not held:
            say(f"BROKEN {' '.join(promises)}: {words}")
        return held
