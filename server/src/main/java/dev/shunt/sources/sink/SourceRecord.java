package dev.shunt.sources.sink;

import dev.shunt.admin.Json;
import dev.shunt.admin.SourceSpec;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * All that the log knows of a source. The declaration shares a source offset with the position, so changing it fences a
 * reader that still works from the old one.
 *
 * @param revision counts the commands that have changed it
 * @param position the reader's own JSON
 * @param wasReset until there is a position again: the rows in its tables are its own, and may be replaced
 * @param columnNames for each table's {@link Target#id}, what its columns were called at the last commit
 * @param currentAtMillis its tables have all that the origin had at this time, by the coordinator's clock; at first, when it was declared
 */
public record SourceRecord(
        long revision,
        SourceSpec spec,
        boolean removed,
        Optional<String> position,
        boolean wasReset,
        long changes,
        long rejected,
        Map<Integer, Map<Integer, String>> columnNames,
        long currentAtMillis) {
    public SourceRecord {
        columnNames = Objects.requireNonNullElse(columnNames, Map.of());
    }

    public static SourceRecord of(SourceSpec spec) {
        return new SourceRecord(0, spec, false, Optional.empty(), false, 0, 0, Map.of(), System.currentTimeMillis());
    }

    public <P> Optional<P> positionAs(Class<P> type) {
        return position.map(json -> Json.read(json, type));
    }

    public SourceRecord declare(SourceSpec next) {
        return new SourceRecord(
                revision + 1, next, false, position, wasReset, changes, rejected, columnNames, currentAtMillis);
    }

    public SourceRecord remove() {
        return new SourceRecord(
                revision + 1, spec, true, position, wasReset, changes, rejected, columnNames, currentAtMillis);
    }

    public SourceRecord reset() {
        return new SourceRecord(revision + 1, spec, removed, Optional.empty(), true, 0, 0, Map.of(), currentAtMillis);
    }

    /** The same, with its position put in the terms of another cluster's tables. */
    public <P> SourceRecord translate(Class<P> type, UnaryOperator<P> translation) {
        return new SourceRecord(
                revision,
                spec,
                removed,
                positionAs(type).map(translation).map(Json::write),
                wasReset,
                changes,
                rejected,
                Map.of(),
                currentAtMillis);
    }

    SourceRecord currentAt(long millis) {
        return new SourceRecord(revision, spec, removed, position, wasReset, changes, rejected, columnNames, millis);
    }

    SourceRecord advance(Object next, long moreChanges, long moreRejected, Collection<Target> targets) {
        return new SourceRecord(
                revision,
                spec,
                removed,
                Optional.of(Json.write(next)),
                false,
                changes + moreChanges,
                rejected + moreRejected,
                targets.stream()
                        .collect(Collectors.toMap(
                                Target::id, target -> target.table().namesByFirstSlot())),
                currentAtMillis);
    }
}
