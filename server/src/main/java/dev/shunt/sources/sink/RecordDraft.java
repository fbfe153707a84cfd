package dev.shunt.sources.sink;

import dev.shunt.admin.SourceSpec;
import java.util.Map;
import java.util.Optional;

/** A {@link SourceRecord} that is being changed, so that each change names only what it touches. */
final class RecordDraft {
    long revision;
    SourceSpec spec;
    boolean removed;
    Optional<String> position;
    boolean wasReset;
    long changes;
    long rejected;
    Map<Integer, Map<Integer, String>> columnNames;
    long currentAtMillis;
    Optional<StaleRows> staleRows;
    Optional<String> positionBeforeReset;
    Optional<Map<Integer, InexactColumns>> inexactColumns;
    Optional<Map<String, String>> connectorSettings;
    Optional<Long> connectorFailedAtMillis;
    Optional<Inheritance> inheritance;
    Optional<Integer> connectorLevel;
    Optional<Map<String, Integer>> resetTables;
    Optional<Map<String, String>> losses;
    Optional<Map<Integer, String>> copied;

    RecordDraft(SourceRecord record) {
        revision = record.revision();
        spec = record.spec();
        removed = record.removed();
        position = record.position();
        wasReset = record.wasReset();
        changes = record.changes();
        rejected = record.rejected();
        columnNames = record.columnNames();
        currentAtMillis = record.currentAtMillis();
        staleRows = record.staleRows();
        positionBeforeReset = record.positionBeforeReset();
        inexactColumns = record.inexactColumns();
        connectorSettings = record.connectorSettings();
        connectorFailedAtMillis = record.connectorFailedAtMillis();
        inheritance = record.inheritance();
        connectorLevel = record.connectorLevel();
        resetTables = record.resetTables();
        losses = record.losses();
        copied = record.copied();
    }

    SourceRecord finish() {
        return new SourceRecord(
                revision,
                spec,
                removed,
                position,
                wasReset,
                changes,
                rejected,
                columnNames,
                currentAtMillis,
                staleRows,
                positionBeforeReset,
                inexactColumns,
                connectorSettings,
                connectorFailedAtMillis,
                inheritance,
                connectorLevel,
                resetTables,
                losses,
                copied);
    }
}
