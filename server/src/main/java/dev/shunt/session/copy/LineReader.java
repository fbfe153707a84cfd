package dev.shunt.session.copy;

import dev.shunt.session.syntax.CopyFormat;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** Cuts COPY data into lines, in place in a buffer. A line break that is escaped or in quotes does not end a line. */
final class LineReader {
    private static final int FIRST_CAPACITY = 64 << 10;

    private final InputStream input;
    private final CopyFormat format;
    private final int maxLineBytes;
    private byte[] buffer = new byte[FIRST_CAPACITY];
    private int filled;
    private int start;
    private int end;
    private int next;

    LineReader(InputStream input, CopyFormat format, int maxLineBytes) {
        this.maxLineBytes = maxLineBytes;
        this.input = input;
        this.format = format;
    }

    /** Holds the current line, without its line break, from {@link #start} to {@link #end}. */
    byte[] buffer() {
        return buffer;
    }

    int start() {
        return start;
    }

    int end() {
        return end;
    }

    /** False at the end of the data, which has then all been consumed. */
    boolean advance() throws IOException {
        start = next;
        if (!available(0)) {
            return false;
        }
        int length = format.csv() ? csvLineLength() : textLineLength();
        int breakLength = available(length) ? 1 : 0;
        if (breakLength == 1 && buffer[start + length] == '\r') {
            if (!available(length + 1) || buffer[start + length + 1] != '\n') {
                throw new SqlException(SqlState.BAD_COPY_FORMAT, "a carriage return in data must be escaped or quoted");
            }
            breakLength = 2;
        }
        end = start + length;
        next = end + breakLength;
        if (length == 2 && buffer[start] == '\\' && buffer[start + 1] == '.') {
            input.transferTo(OutputStream.nullOutputStream());
            return false;
        }
        return true;
    }

    private int textLineLength() throws IOException {
        int length = 0;
        for (; available(length); length++) {
            byte current = buffer[start + length];
            if (current == '\n' || current == '\r') {
                break;
            } else if (current == '\\' && available(length + 1)) {
                length++;
            }
        }
        return length;
    }

    private int csvLineLength() throws IOException {
        boolean quoted = false;
        int length = 0;
        for (; available(length); length++) {
            byte current = buffer[start + length];
            if (current == format.quote()) {
                quoted = !quoted;
            } else if (quoted && current == format.escape() && available(length + 1)) {
                length++;
            } else if (!quoted && (current == '\n' || current == '\r')) {
                break;
            }
        }
        if (quoted) {
            throw new SqlException(SqlState.BAD_COPY_FORMAT, "unterminated CSV quoted field");
        }
        return length;
    }

    /** Whether there is a byte this far into the current line. The line may move within the buffer. */
    private boolean available(int offset) throws IOException {
        return start + offset < filled || readMore();
    }

    private boolean readMore() throws IOException {
        if (filled == buffer.length) {
            int kept = filled - start;
            if (kept >= maxLineBytes) {
                throw new SqlException(SqlState.LIMIT_EXCEEDED, "the line is longer than " + maxLineBytes + " bytes");
            }
            byte[] target = kept > buffer.length / 2 ? new byte[Math.min(2 * buffer.length, maxLineBytes)] : buffer;
            System.arraycopy(buffer, start, target, 0, kept);
            buffer = target;
            filled = kept;
            start = 0;
        }
        int count = input.read(buffer, filled, buffer.length - filled);
        filled += Math.max(count, 0);
        return count > 0;
    }
}
