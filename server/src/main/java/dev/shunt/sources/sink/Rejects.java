package dev.shunt.sources.sink;

import dev.shunt.dataflow.RowChange;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** A table of records that could not be read. It is an ordinary one, so views can count them and users delete them. */
final class Rejects {
    private static final List<String> COLUMNS = List.of("source", "place", "record", "reason");
    private static final int LONGEST_RECORD = 400_000;
    private static final int LONGEST_REASON = 2_000;

    private final Target table;

    Rejects(Target table) {
        this.table = table;
        Set<String> key =
                table.keyColumns().stream().map(table.columnNames()::get).collect(Collectors.toSet());
        if (!table.columnNames().containsAll(COLUMNS) || !key.equals(Set.of("source", "place"))) {
            throw Halt.stopped("a table of rejects must be (source TEXT, place TEXT, record TEXT, reason TEXT,"
                    + " PRIMARY KEY (source, place)), and %s is not".formatted(table.name()));
        }
    }

    RowChange row(String source, String place, String record, String reason) {
        List<String> texts = List.of(source, place, clip(record, LONGEST_RECORD), clip(reason, LONGEST_REASON));
        try {
            Object[] row = table.newRow();
            for (int i = 0; i < COLUMNS.size(); i++) {
                int column = table.columnNames().indexOf(COLUMNS.get(i));
                row[column] = table.parse(column, texts.get(i));
            }
            return table.upsert(row);
        } catch (Unreadable e) {
            throw Halt.stopped("%s cannot take the record at %s: %s".formatted(table.name(), place, e.getMessage()));
        }
    }

    /** Makes any text fit to be stored and shown. */
    static String clip(String text, int length) {
        return (text.length() > length ? text.substring(0, length) + "..." : text).replace('\0', '\uFFFD');
    }
}
