package dev.shunt.session.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunt.algebra.Field;
import dev.shunt.session.syntax.CopyFormat;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Writes the lines of COPY TO STDOUT, each with its line break. */
public final class CopyFormatter {
    private static final String CONTROLS = "\b\f\n\r\t\13";
    private static final String CONTROL_LETTERS = "bfnrtv";

    private final CopyFormat format;
    private final Function<Object, String> values;
    private final List<String> names;
    private final BitSet alwaysQuoted = new BitSet();

    /** {@code values} gives the text of each that is not NULL. */
    public CopyFormatter(CopyFormat format, List<Field> fields, Function<Object, String> values) {
        this.values = values;
        this.format = format;
        this.names = fields.stream().map(Field::name).toList();
        for (String name : format.forceQuote()) {
            if (name.equals(CopyFormat.ALL_COLUMNS)) {
                alwaysQuoted.set(0, names.size());
            } else if (names.contains(name)) {
                alwaysQuoted.set(names.indexOf(name));
            } else {
                throw new SqlException(SqlState.UNDEFINED_COLUMN, "column \"" + name + "\" is not among those copied");
            }
        }
    }

    public CopyFormat format() {
        return format;
    }

    public int columnCount() {
        return names.size();
    }

    public Optional<byte[]> header() {
        return format.header() ? Optional.of(line(names.toArray(), new BitSet())) : Optional.empty();
    }

    public byte[] line(Object[] row) {
        return line(row, alwaysQuoted);
    }

    private byte[] line(Object[] row, BitSet quoted) {
        var line = new StringBuilder();
        for (int i = 0; i < row.length; i++) {
            if (i > 0) {
                line.append(format.delimiter());
            }
            if (row[i] == null) {
                line.append(format.nullText());
            } else if (format.csv()) {
                appendCsv(line, values.apply(row[i]), quoted.get(i));
            } else {
                appendEscaped(line, values.apply(row[i]));
            }
        }
        return encoded(line.append('\n').toString());
    }

    private byte[] encoded(String line) {
        if (!format.encoding().equals(UTF_8) && !format.encoding().newEncoder().canEncode(line)) {
            throw new SqlException(
                    SqlState.UNTRANSLATABLE_CHARACTER,
                    "a value has a character with no equivalent in encoding \"" + format.encoding() + '"');
        }
        return line.getBytes(format.encoding());
    }

    private void appendEscaped(StringBuilder line, String text) {
        for (int i = 0; i < text.length(); i++) {
            char next = text.charAt(i);
            int control = next < ' ' ? CONTROLS.indexOf(next) : -1;
            if (control >= 0 || next == '\\' || next == format.delimiter()) {
                line.append('\\');
            }
            line.append(control >= 0 ? CONTROL_LETTERS.charAt(control) : next);
        }
    }

    private void appendCsv(StringBuilder line, String text, boolean forced) {
        if (!forced && !needsQuotes(text)) {
            line.append(text);
            return;
        }
        line.append(format.quote());
        for (int i = 0; i < text.length(); i++) {
            char next = text.charAt(i);
            if (next == format.quote() || next == format.escape()) {
                line.append(format.escape());
            }
            line.append(next);
        }
        line.append(format.quote());
    }

    private boolean needsQuotes(String text) {
        return text.equals(format.nullText())
                || text.startsWith(LineReader.BYTE_ORDER_MARK)
                || (names.size() == 1 && text.equals("\\."))
                || text.chars().anyMatch(c -> c == format.delimiter() || c == format.quote() || c == '\n' || c == '\r');
    }
}
