package dev.shunt.session.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunt.session.syntax.CopyFormat;
import dev.shunt.session.syntax.Text;
import java.util.Arrays;

/** Cuts one line of COPY data into the texts of its fields. */
final class FieldReader {
    private final CopyFormat format;
    private final byte[] nullText;
    private byte[] line;
    private int at;
    private int end;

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

    /** Null for NULL. */
    String next() {
        return format.csv() ? nextOfCsv() : nextOfText();
    }

    private String nextOfText() {
        int start = at;
        int stop = at;
        boolean escaped = false;
        for (; stop < end && line[stop] != format.delimiter(); stop++) {
            if (line[stop] == '\\' && stop + 1 < end) {
                escaped = true;
                stop++;
            }
        }
        at = stop + 1;
        if (isNull(start, stop)) {
            return null;
        }
        return escaped ? Text.unescape(line, start, stop) : Text.decode(line, start, stop);
    }

    /** Takes the quotes out in place, which can only shorten the field. */
    private String nextOfCsv() {
        int start = at;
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
        return !hadQuotes && isNull(start, stop) ? null : Text.decode(line, start, stop);
    }

    private boolean isEscapable(int index) {
        return index < end && (line[index] == format.quote() || line[index] == format.escape());
    }

    private boolean isNull(int start, int stop) {
        return stop - start == nullText.length && Arrays.equals(line, start, stop, nullText, 0, nullText.length);
    }
}
