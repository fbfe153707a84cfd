package dev.shunt.audit.checks;

import static dev.shunt.audit.checks.Violation.Promise.DURABLE;
import static dev.shunt.audit.checks.Violation.Promise.FAILED_MEANS_NOT_COMMITTED;
import static dev.shunt.audit.checks.Violation.Promise.FRESH;
import static dev.shunt.audit.checks.Violation.Promise.NEVER_BACKWARDS;
import static dev.shunt.audit.checks.Violation.Promise.ONE_POINT_AND_ONE_VERSION;
import static dev.shunt.audit.checks.Violation.Promise.READ_YOUR_WRITES;
import static dev.shunt.audit.checks.Violation.Promise.REPEATABLE_READ;

import dev.shunt.audit.history.Call;
import dev.shunt.audit.history.Event;
import dev.shunt.audit.history.Event.Point;
import dev.shunt.audit.history.Event.Read;
import dev.shunt.audit.history.Event.Write;
import dev.shunt.audit.history.History;
import dev.shunt.audit.model.Probe;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Whether each read's point is one that it was allowed to see. */
record Points(History history, Lanes lanes, Findings findings) {
    void check() {
        for (Read read : history.snapshots()) {
            holdsItsPoint(read);
            lacksNothingOld(read, newestStartInside(read));
        }
        neverBackwards();
        ownWrites();
        lastReads();
    }

    private void holdsItsPoint(Read read) {
        Point first = read.point();
        if (read.points().stream()
                .anyMatch(it -> it.edition() != first.edition() || !it.heads().equals(first.heads()))) {
            findings.add(REPEATABLE_READ, "the read " + read.call() + " moved: " + read.points());
        }
        Call call = read.call();
        if (!call.done() && !call.lostItsConnection() && !call.sqlState().equals("40001")) {
            findings.add(REPEATABLE_READ, "a snapshot was lost without 40001 " + call);
        }
    }

    /** Also checks that each head is a write that can have been committed by then. */
    private long newestStartInside(Read read) {
        long newest = 0;
        for (Map.Entry<Integer, Integer> head : read.point().heads().entrySet()) {
            Optional<Write> write = lanes.find(head.getKey(), head.getValue())
                    .filter(it -> it.call().start() <= read.point().seenAt());
            if (write.isEmpty()) {
                findings.add(
                        ONE_POINT_AND_ONE_VERSION, "the read " + read.call() + " saw " + head + " before it was sent");
            } else if (write.get().call().outcome() == Call.Outcome.FAILED) {
                findings.add(
                        FAILED_MEANS_NOT_COMMITTED, "the read " + read.call() + " saw " + Lanes.describe(write.get()));
            } else {
                newest = Math.max(newest, write.get().call().start());
            }
        }
        return newest;
    }

    private void lacksNothingOld(Read read, long newestStartInside) {
        lanes.oldestMissing(read.point()).ifPresent(missing -> {
            long acknowledged = missing.call().end();
            String evidence = "the read " + read.call() + " lacks " + Lanes.describe(missing);
            if (read.flushed() && acknowledged < read.call().start()) {
                findings.add(DURABLE, evidence + ", even after FLUSH");
            } else if (acknowledged < newestStartInside) {
                findings.add(DURABLE, evidence + ", but has a write that began later");
            } else if (acknowledged + Service.BOUND < read.call().start()) {
                findings.add(FRESH, evidence);
            }
        });
    }

    private void neverBackwards() {
        var furthestByTime = new TreeMap<Long, Read>();
        var reads = history.snapshots().stream()
                .sorted(Comparator.comparingLong(read -> read.point().seenAt()))
                .toList();
        for (Read read : reads) {
            Map.Entry<Long, Read> earlier =
                    furthestByTime.lowerEntry(read.call().start());
            if (earlier != null && !read.point().includes(earlier.getValue().point())) {
                findings.add(
                        NEVER_BACKWARDS,
                        "the read " + read.call() + " saw less than the one "
                                + earlier.getValue().call());
            }
            if (furthestByTime.isEmpty()
                    || read.point().size()
                            > furthestByTime.lastEntry().getValue().point().size()) {
                furthestByTime.put(read.point().seenAt(), read);
            }
        }
    }

    private void ownWrites() {
        var lastByConnection = new HashMap<Integer, Write>();
        for (Event event : history.events()) {
            if (event instanceof Write write && write.call().done()) {
                lastByConnection.put(write.call().connection(), write);
            } else if (event instanceof Read read && !read.points().isEmpty()) {
                Write own = lastByConnection.get(read.call().connection());
                if (own != null && read.point().head(own.lane()) < own.seq()) {
                    findings.add(READ_YOUR_WRITES, "the read " + read.call() + " lacks its own " + Lanes.describe(own));
                }
            }
        }
    }

    /** Without these, a write that was lost at the very end would go unnoticed. */
    private void lastReads() {
        long lastWrite = history.all(Write.class).stream()
                .mapToLong(write -> write.call().end())
                .max()
                .orElse(0);
        var nodes = history.snapshots().stream()
                .filter(read -> read.flushed()
                        && read.call().start() > lastWrite
                        && read.answers().size() == Probe.values().length)
                .map(read -> read.call().node())
                .distinct()
                .toList();
        if (nodes.size() < history.run().nodes()) {
            findings.add(DURABLE, "in the end everything could be read only from nodes " + nodes);
        }
    }
}
