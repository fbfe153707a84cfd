package dev.shunt.audit.checks;

import dev.shunt.audit.history.Event;
import dev.shunt.audit.history.History;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Whether a source's table and view always equal the origin after one of its transactions, and are as fresh as they say. */
record SourceReads(History history, Findings findings) {
    /** A write may be committed here between the reading of the lag and that of the clock, and lags are rounded. */
    private static final long SLACK = History.SECOND;

    void check() {
        var writes = new TreeMap<Integer, Event.OriginWrite>();
        history.all(Event.OriginWrite.class).forEach(write -> writes.put(write.seq(), write));
        if (writes.isEmpty()) {
            return;
        }
        List<Event.SourceRead> reads = history.all(Event.SourceRead.class).stream()
                .filter(read -> read.call().done())
                .sorted(Comparator.comparingLong(read -> read.call().end()))
                .toList();
        var furthestByTime = new TreeMap<Long, Integer>(Map.of(Long.MIN_VALUE, 0));
        for (Event.SourceRead read : reads) {
            equalsTheOrigin(read, writes.get(read.seq()));
            isAsFreshAsItSays(read, writes.get(read.seq() + 1));
            if (read.seq() < furthestByTime.lowerEntry(read.call().start()).getValue()) {
                findings.add(Violation.Promise.NEVER_BACKWARDS, "the source went back to " + read);
            }
            furthestByTime.put(
                    read.call().end(),
                    Math.max(read.seq(), furthestByTime.lastEntry().getValue()));
        }
        long complete = reads.stream()
                .filter(read -> read.last() && read.seq() == writes.lastKey())
                .map(read -> read.call().node())
                .distinct()
                .count();
        if (complete < history.run().nodes()) {
            findings.add(
                    Violation.Promise.SOURCE_ROWS,
                    "in the end only %d nodes had all of the origin's rows".formatted(complete));
        }
    }

    private void equalsTheOrigin(Event.SourceRead read, Event.OriginWrite write) {
        if (write == null || !read.digests().stream().allMatch(write.digest()::equals)) {
            findings.add(Violation.Promise.SOURCE_ROWS, "%s differs from %s".formatted(read, write));
        }
    }

    private void isAsFreshAsItSays(Event.SourceRead read, Event.OriginWrite firstMissing) {
        if (firstMissing != null
                && read.state().equals("fresh")
                && firstMissing.end() + read.lag() + SLACK < read.call().start()) {
            findings.add(Violation.Promise.SOURCE_FRESHNESS, "%s lacks %s".formatted(read, firstMissing));
        }
    }
}
