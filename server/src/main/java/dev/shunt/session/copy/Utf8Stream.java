package dev.shunt.session.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;

/** Text of another encoding, as UTF-8. Unlike a Reader it gives all that precedes a bad byte first, so an error has the right line. */
final class Utf8Stream extends InputStream {
    private static final int CAPACITY = 32 << 10;

    private final InputStream input;
    private final CharsetDecoder decoder;
    private final ByteBuffer encoded = ByteBuffer.allocate(CAPACITY).limit(0);
    private final CharBuffer text = CharBuffer.allocate(CAPACITY);
    private ByteBuffer converted = ByteBuffer.allocate(0);
    private boolean ended;

    private Utf8Stream(InputStream input, Charset encoding) {
        this.input = input;
        this.decoder = encoding.newDecoder();
    }

    static InputStream of(InputStream input, Charset encoding) {
        return encoding.equals(UTF_8) ? input : new Utf8Stream(input, encoding);
    }

    @Override
    public int read() throws IOException {
        return hasMore() ? Byte.toUnsignedInt(converted.get()) : -1;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        if (!hasMore()) {
            return -1;
        }
        int count = Math.min(length, converted.remaining());
        converted.get(target, offset, count);
        return count;
    }

    private boolean hasMore() throws IOException {
        while (!converted.hasRemaining()) {
            CoderResult result = decoder.decode(encoded, text.clear(), ended);
            if (text.position() > 0) {
                converted = UTF_8.encode(text.flip());
            } else if (result.isError()) {
                throw new SqlException(
                        SqlState.INVALID_ENCODING, "invalid byte sequence for encoding \"" + decoder.charset() + '"');
            } else if (ended) {
                return false;
            } else {
                int kept = encoded.compact().position();
                int count = input.read(encoded.array(), kept, CAPACITY - kept);
                ended = count < 0;
                encoded.position(0).limit(kept + Math.max(count, 0));
            }
        }
        return true;
    }
}
