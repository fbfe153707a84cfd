package dev.shunt.session.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunt.session.syntax.CopyFormat;
import dev.shunt.session.syntax.Text;
import dev.shunt.value.PlainValue;
import java.util.Arrays;

/** Cuts one line of COPY data into the texts of its fields. */
final class FieldReader {
    private final CopyFormat format;
    private final byte[] nullText;
    private byte[] line;
    private int at;
    private int end;
    private int fieldStart;
    private int fieldEnd;
    private boolean escaped;
    private boolean isNull;

    FieldReader(CopyFormat format) {
        this.format = format;
        this.nullText = format.nullText().getBytes(UTF_8);
    }

    void startOn(LineReader lines) {
        line = lines.buffer();
        at = lines.start();
        end = lines.end();
    }

    boolean hasNext() {
        return at <= end;
    }

    void advance() {
        fieldStart = at;
        if (format.csv()) {
            advanceInCsv();
        } else {
            advanceInText();
        }
    }

    /** Null for NULL. */
    String text() {
        if (isNull) {
            return null;
        }
        return escaped ? Text.unescape(line, fieldStart, fieldEnd) : Text.decode(line, fieldStart, fieldEnd);
    }

    /** False if the field has to be read as {@link #text}. */
    boolean tryReadInto(PlainValue value) {
        return !isNull && !escaped && value.tryRead(line, fieldStart, fieldEnd);
    }

    private void advanceInText() {
        int delimiter = format.delimiter();
        int stop = at;
        escaped = false;
        for (; stop < end && line[stop] != delimiter; stop++) {
            if (line[stop] == '\\' && stop + 1 < end) {
                escaped = true;
                stop++;
            }
        }
        at = stop + 1;
        fieldEnd = stop;
        isNull = isNullText();
    }

    /** Takes the quotes out in place, which can only shorten the field. */
    private void advanceInCsv() {
        int stop = at;
        boolean quoted = false;
        for (; at < end && (quoted || line[at] != format.delimiter()); at++) {
            if (quoted && line[at] == format.escape() && isEscapable(at + 1)) {
                line[stop++] = line[++at];
            } else if (line[at] == format.quote()) {
                quoted = !quoted;
            } else {
                line[stop++] = line[at];
            }
        }
        boolean hadQuotes = stop < at;
        at++;
        fieldEnd = stop;
        isNull = !hadQuotes && isNullText();
    }

    private boolean isEscapable(int index) {
        return index < end && (line[index] == format.quote() || line[index] == format.escape());
    }

    private boolean isNullText() {
        return fieldEnd - fieldStart == nullText.length
                && Arrays.equals(line, fieldStart, fieldEnd, nullText, 0, nullText.length);
    }
}
