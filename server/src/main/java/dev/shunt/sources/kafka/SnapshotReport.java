package dev.shunt.sources.kafka;

import java.util.Map;

/**
 * What the connector's notifications say of one snapshot.
 *
 * @param rows by topic, how many it has, for the tables that have been read to their end
 */
record SnapshotReport(Span span, Outcome outcome, Map<String, Long> rows) {
    enum Outcome {
        RUNNING,
        COMPLETED,
        ABANDONED
    }

    /**
     * By the connector's clock, with which it also stamps the rows.
     *
     * @param sentMillis when its first notification was sent, which places it among the other topics' records
     */
    record Span(long fromMillis, long toMillis, long sentMillis) {
        boolean holds(Change change) {
            return change.kind() instanceof Change.SnapshotRow(long readMillis)
                    && fromMillis <= readMillis
                    && readMillis <= toMillis;
        }
    }

    SnapshotReport endedAt(long millis, Outcome how) {
        return new SnapshotReport(new Span(span.fromMillis, millis, span.sentMillis), how, rows);
    }
}
