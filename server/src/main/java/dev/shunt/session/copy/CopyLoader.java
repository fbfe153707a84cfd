package dev.shunt.session.copy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.session.syntax.Command;
import dev.shunt.session.syntax.CopyFormat;
import dev.shunt.session.transaction.Transaction;
import dev.shunt.session.write.RowEncoder;
import dev.shunt.value.PlainValue;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.StoredValues;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import dev.shunt.value.Zone;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;

/** Runs COPY FROM STDIN: each line is checked and becomes a blind write. */
public final class CopyLoader {
    private static final int MAX_LINE_BYTES = 16 << 20;
    /** With its escapes, the text of a row can be many times as long as the row. */
    private static final int MAX_RESTORED_LINE_BYTES =
            Math.clamp(Runtime.getRuntime().maxMemory() / 8, 64 << 20, 1 << 30);

    /** A piece of the client's message, and the first buffer for lines. */
    private static final long BUFFER_BYTES = 80 << 10;
    /** The same, and those in which another encoding is converted. */
    private static final long CONVERTING_BUFFER_BYTES = 320 << 10;

    private record Target(
            int index, ColumnDefinition column, boolean forceNull, boolean forceNotNull, PlainValue plain) {}

    private final Catalog.Writable table;
    private final CopyFormat format;
    private final Zone zone;
    private final boolean restore;
    private final Target[] targets;
    private final FieldReader fields;

    /** Starts as the defaults, and serves for every line, as each fills the same columns and is encoded at once. */
    private final Object[] row;

    /** The column whose field is being read, or null. */
    private Target current;

    /** {@code tableName} is as the catalog has it. */
    public CopyLoader(Command.CopyFrom copy, String tableName, Catalog catalog, Zone zone) {
        this.zone = zone;
        table = writable(tableName, catalog);
        format = copy.format();
        restore = copy.restore();
        fields = new FieldReader(format);
        List<ColumnDefinition> columns = table.definition().columns();
        row = columns.stream().map(column -> column.defaultValue().value()).toArray();
        List<String> all = columns.stream().map(ColumnDefinition::name).toList();
        List<String> named =
                copy.columns().isEmpty() ? all.subList(0, table.definition().declaredWidth()) : copy.columns();
        requireAmong(named, all);
        requireAmong(format.forceNull(), named);
        requireAmong(format.forceNotNull(), named);
        targets = named.stream()
                .map(name -> new Target(
                        all.indexOf(name),
                        columns.get(all.indexOf(name)),
                        format.forceNull().contains(name),
                        format.forceNotNull().contains(name),
                        new PlainValue(columns.get(all.indexOf(name)).type())))
                .toArray(Target[]::new);
    }

    public int columnCount() {
        return targets.length;
    }

    public List<Type> columnTypes() {
        return Stream.of(targets).map(target -> target.column().type()).toList();
    }

    /** For the binary format, whose values have been decoded but not yet held to their columns' sizes. */
    public long load(RowCursor data, Transaction transaction) {
        transaction.include(table);
        var encoder = new RowEncoder(table);
        long rows = 0;
        for (Object[] values = data.next(); values != null; values = data.next(), rows++) {
            for (int i = 0; i < targets.length; i++) {
                row[targets[i].index()] = values[i] == null
                        ? null
                        : fitted(values[i], targets[i].column().type());
            }
            writeRow(encoder, transaction);
        }
        return rows;
    }

    private void writeRow(RowEncoder encoder, Transaction transaction) {
        RowChange change = encoder.upsert(row);
        if (!encoder.makesUpKeyOf(row)) {
            transaction.guardAgainstMissedRow(change);
        }
        transaction.write(change);
    }

    /** Gives the number of rows. */
    public long load(InputStream data, Transaction transaction) throws IOException {
        transaction.include(table);
        var encoder = new RowEncoder(table);
        transaction.makeRoom(format.encoding().equals(StandardCharsets.UTF_8) ? BUFFER_BYTES : CONVERTING_BUFFER_BYTES);
        InputStream text = Utf8Stream.of(data, format.encoding());
        // No line of a backup may be refused. Only an admin restores, on few connections.
        var lines = restore
                ? new LineReader(text, format, MAX_RESTORED_LINE_BYTES, _ -> {})
                : new LineReader(text, format, MAX_LINE_BYTES, transaction::makeRoom);
        long lineNumber = 1;
        long rows = 0;
        try {
            for (; lines.advance(); lineNumber++) {
                if (lineNumber > 1 || !format.header()) {
                    readRow(lines);
                    if (restore) {
                        transaction.restore(encoder.restored(row));
                    } else {
                        writeRow(encoder, transaction);
                    }
                    rows++;
                } else if (format.matchesHeader()) {
                    matchHeader(lines);
                }
            }
        } catch (SqlException e) {
            String column =
                    current == null ? "" : ", column " + current.column().name();
            throw new SqlException(
                    e.state(),
                    "COPY " + table.definition().name() + ", line " + lineNumber + column + ": " + e.getMessage()
                            + hint(e, lines));
        }
        return rows;
    }

    private Object fitted(Object value, Type type) {
        return type.precision() == Type.UNCONSTRAINED
                ? value
                : ValueText.parse(ValueText.format(value, zone), type, zone);
    }

    private void matchHeader(LineReader lines) {
        var found = new ArrayList<String>();
        for (fields.startOn(lines); fields.hasNext(); ) {
            fields.advance();
            found.add(fields.text());
        }
        List<String> expected =
                Stream.of(targets).map(target -> target.column().name()).toList();
        if (!found.equals(expected)) {
            throw new SqlException(
                    SqlState.BAD_COPY_FORMAT, "the header has the columns " + found + ", and COPY " + expected);
        }
    }

    /** For the mistakes that come of how a file was saved. */
    private String hint(SqlException error, LineReader lines) {
        if (error.state() == SqlState.INVALID_ENCODING) {
            return ". Name the data's encoding, as in COPY ... (ENCODING 'WIN1252')";
        }
        if (current == null || targets.length == 1) {
            return "";
        }
        String line = new String(lines.buffer(), lines.start(), lines.end() - lines.start(), ISO_8859_1);
        if (line.isBlank()) {
            return ". The line is empty";
        }
        return line.indexOf(format.delimiter()) < 0
                ? ". The line lacks the delimiter; name another as in COPY ... (FORMAT csv, DELIMITER ';')"
                : "";
    }

    private void readRow(LineReader lines) {
        fields.startOn(lines);
        for (Target target : targets) {
            current = target;
            if (!fields.hasNext()) {
                throw new SqlException(SqlState.BAD_COPY_FORMAT, "missing data");
            }
            fields.advance();
            row[target.index()] =
                    !target.forceNull() && fields.tryReadInto(target.plain()) ? target.plain() : parseField(target);
        }
        current = null;
        if (fields.hasNext()) {
            throw new SqlException(SqlState.BAD_COPY_FORMAT, "extra data after last expected column");
        }
    }

    private Object parseField(Target target) {
        String text = forced(fields.text(), target);
        return restore
                ? StoredValues.parse(text, target.column().type(), zone)
                : ValueText.parse(text, target.column().type(), zone);
    }

    private String forced(String text, Target target) {
        if (text == null) {
            return target.forceNotNull() ? format.nullText() : null;
        }
        return target.forceNull() && text.equals(format.nullText()) ? null : text;
    }

    private static Catalog.Writable writable(String name, Catalog catalog) {
        if (ClockTables.has(name)) {
            throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "changing the clock is not supported");
        }
        Catalog.Writable table = catalog.tables().get(name);
        if (table != null) {
            return table;
        }
        throw catalog.relations().containsKey(name)
                ? new SqlException(SqlState.WRONG_OBJECT_TYPE, "cannot copy to materialized view \"" + name + '"')
                : new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
    }

    private void requireAmong(List<String> names, List<String> known) {
        var seen = new HashSet<String>();
        for (String name : names) {
            if (!known.contains(name)) {
                throw new SqlException(
                        SqlState.UNDEFINED_COLUMN,
                        "column \"%s\" is not among those of COPY %s"
                                .formatted(name, table.definition().name()));
            } else if (!seen.add(name)) {
                throw new SqlException(SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" specified more than once");
            }
        }
    }
}
