package dev.shunt.session.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunt.session.syntax.CopyFormat;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.function.LongConsumer;

/** Cuts COPY data into lines, in place in a buffer. A line break that is escaped or in quotes does not end a line. */
final class LineReader {
    static final String BYTE_ORDER_MARK = "\uFEFF";

    private static final int FIRST_CAPACITY = 64 << 10;
    /** In the buffer, and as a text of up to two bytes for each. */
    private static final long HEAP_PER_BYTE = 3;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ONES = 0x0101010101010101L;

    private final InputStream input;
    private final CopyFormat format;
    private final int maxLineBytes;
    private final LongConsumer makeRoom;
    private byte[] buffer = new byte[FIRST_CAPACITY];
    private int filled;
    private int start;
    private int end;
    private int next;
    private boolean isFirst = true;

    /** As in PostgreSQL, the first line decides. Elsewhere a carriage return alone is more likely a value that lacks its quotes. */
    private boolean endsInCarriageReturn;

    /** Before a long line is read on, {@code makeRoom} is told how much memory it may take. That may wait, or throw. */
    LineReader(InputStream input, CopyFormat format, int maxLineBytes, LongConsumer makeRoom) {
        this.makeRoom = makeRoom;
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
        if (isFirst && format.csv()) {
            skipByteOrderMark();
        }
        if (!available(0)) {
            return false;
        }
        int length = format.csv() ? csvLineLength() : textLineLength();
        int breakLength = available(length) ? breakLength(length) : 0;
        isFirst = false;
        end = start + length;
        next = end + breakLength;
        // In a CSV file, these two characters with no line break after them are a value.
        if (length == 2 && buffer[start] == '\\' && buffer[start + 1] == '.' && (breakLength > 0 || !format.csv())) {
            input.transferTo(OutputStream.nullOutputStream());
            return false;
        }
        return true;
    }

    /** Spreadsheets write one. It would spoil the first value, in silence if that is a text. */
    private void skipByteOrderMark() throws IOException {
        byte[] mark = BYTE_ORDER_MARK.getBytes(UTF_8);
        for (int offset = 0; offset < mark.length; offset++) {
            if (!available(offset) || buffer[start + offset] != mark[offset]) {
                return;
            }
        }
        start += mark.length;
    }

    private int breakLength(int offset) throws IOException {
        boolean isCarriageReturn = buffer[start + offset] == '\r';
        boolean isPair = isCarriageReturn && available(offset + 1) && buffer[start + offset + 1] == '\n';
        boolean isAlone = isCarriageReturn && !isPair;
        endsInCarriageReturn |= isFirst && isAlone;
        if (isAlone != endsInCarriageReturn) {
            throw new SqlException(
                    SqlState.BAD_COPY_FORMAT,
                    (isAlone ? "a carriage return" : "a newline")
                            + " in data must be escaped or quoted, as the first line ends otherwise");
        }
        return isPair ? 2 : 1;
    }

    private int textLineLength() throws IOException {
        int length = skipOrdinary(0, '\\');
        for (; available(length); length = skipOrdinary(length + 1, '\\')) {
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
        int length = skipOrdinary(0, format.quote());
        for (; available(length); length = quoted ? length + 1 : skipOrdinary(length + 1, format.quote())) {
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

    /** Goes on from an offset, eight bytes at a time, and stops at a line break or the special character if not before. */
    private int skipOrdinary(int offset, int special) {
        int at = start + offset;
        for (; at <= filled - Long.BYTES; at += Long.BYTES) {
            long word = (long) WORDS.get(buffer, at);
            long found = matches(word, '\n') | matches(word, '\r') | matches(word, special);
            if (found != 0) {
                return at + Long.numberOfTrailingZeros(found) / Byte.SIZE - start;
            }
        }
        return at - start;
    }

    /** Its lowest bit that is set lies in the word's first byte with this value. */
    private static long matches(long word, int value) {
        long differences = word ^ (ONES * (value & 0xFF));
        return (differences - ONES) & ~differences & (ONES << 7);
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
            byte[] target = kept > buffer.length / 2 ? largerBuffer() : buffer;
            System.arraycopy(buffer, start, target, 0, kept);
            buffer = target;
            filled = kept;
            start = 0;
        }
        int count = input.read(buffer, filled, buffer.length - filled);
        filled += Math.max(count, 0);
        return count > 0;
    }

    private byte[] largerBuffer() {
        int capacity = Math.min(2 * buffer.length, maxLineBytes);
        makeRoom.accept(HEAP_PER_BYTE * capacity);
        return new byte[capacity];
    }
}
