package dev.shunt.audit.checks;

import static dev.shunt.audit.checks.Violation.Promise.AVAILABLE;
import static dev.shunt.audit.checks.Violation.Promise.FRESH;

import dev.shunt.audit.history.Event.Fault;
import dev.shunt.audit.history.Event.Read;
import dev.shunt.audit.history.Event.Write;
import dev.shunt.audit.history.History;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Whether every node that has no fault of its own keeps acknowledging writes, and shows them in time. */
final class Service {
    static final long BOUND = 10 * History.SECOND;

    private final History history;
    private final Lanes lanes;
    private final List<Fault> faults;

    /** A time in which a node acknowledged no write, or had not yet shown one that was acknowledged. */
    record Wait(int node, long start, long end) {
        long length() {
            return end - start;
        }

        @Override
        public String toString() {
            return "%s on node %d from %s".formatted(History.seconds(length()), node, History.seconds(start));
        }
    }

    Service(History history, Lanes lanes) {
        this.history = history;
        this.lanes = lanes;
        faults = history.all(Fault.class).stream()
                .sorted(Comparator.comparingLong(Fault::start))
                .toList();
    }

    void check(Findings findings) {
        owed(waitsToWrite()).stream()
                .filter(wait -> wait.length() > BOUND)
                .forEach(wait -> findings.add(AVAILABLE, "no write was acknowledged for " + wait));
        owed(waitsToSee()).stream()
                .filter(wait -> wait.length() > BOUND)
                .forEach(wait -> findings.add(FRESH, "an acknowledged write could not be read for " + wait));
    }

    List<Wait> waitsToWrite() {
        var waits = new ArrayList<Wait>();
        List<Write> writes = history.all(Write.class);
        for (int node : nodes()) {
            long last = history.run().start();
            for (Write write : writes) {
                if (write.call().node() == node
                        && write.call().done()
                        && write.call().end() > last) {
                    waits.add(new Wait(node, last, write.call().end()));
                    last = write.call().end();
                }
            }
            waits.add(new Wait(node, last, Long.MAX_VALUE));
        }
        return waits;
    }

    List<Wait> waitsToSee() {
        var waits = new ArrayList<Wait>();
        List<Read> reads = history.snapshots().stream()
                .sorted(Comparator.comparingLong(read -> read.point().seenAt()))
                .toList();
        for (int node : nodes()) {
            long shownUpTo = history.run().start();
            for (Read read : reads) {
                if (read.call().node() == node) {
                    waits.add(new Wait(node, shownUpTo, read.point().seenAt()));
                    long missing = lanes.oldestMissing(read.point())
                            .map(write -> write.call().end())
                            .orElse(Long.MAX_VALUE);
                    shownUpTo = Math.max(shownUpTo, missing);
                }
            }
            waits.add(new Wait(node, shownUpTo, Long.MAX_VALUE));
        }
        return waits;
    }

    /** The parts of the waits that lie under load, and outside the faults of their own node. */
    List<Wait> owed(List<Wait> waits) {
        var parts = new ArrayList<Wait>();
        long endOfLoad = history.run().end();
        for (Wait wait : waits) {
            long start = wait.start;
            long end = Math.min(wait.end, endOfLoad);
            for (Fault fault : faults) {
                if (fault.nodes().contains(wait.node) && fault.start() < end && fault.end() > start) {
                    parts.add(new Wait(wait.node, start, fault.start()));
                    start = fault.end();
                }
            }
            parts.add(new Wait(wait.node, start, end));
        }
        parts.removeIf(part -> part.end <= part.start);
        return parts;
    }

    private int[] nodes() {
        return IntStream.range(0, history.run().nodes()).toArray();
    }
}
