package dev.shunt.sources.sink;

import dev.shunt.admin.SourceStatus;
import dev.shunt.dataflow.Catalog;
import java.util.List;
import java.util.Optional;

/**
 * The part of a source's status that only its reader knows.
 *
 * @param currentAtMillis see {@link SourceRecord#currentAtMillis}; 0 if the reader knows no later time than that
 * @param tables the definitions that it is true of
 */
public record ReaderActivity(
        SourceStatus.State state,
        String detail,
        Optional<Long> lag,
        long currentAtMillis,
        List<Catalog.Writable> tables) {
    public static ReaderActivity of(SourceStatus.State state, String detail) {
        return new ReaderActivity(state, detail, Optional.empty(), 0, List.of());
    }
}
