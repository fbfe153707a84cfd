package dev.shunt.sources.postgres;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Passes on a replication connection's messages, but puts a {@link PgOutputMessage.TooLarge} in the place of one that is over the
 * limit, so that the stream can be read beyond it. A read that times out can be repeated.
 */
final class ClippedMessages extends InputStream {
    /** A letter, and a length that counts itself. */
    private static final int HEADER_BYTES = 1 + Integer.BYTES;
    /** After the header come another letter, two places in the log and a time. */
    private static final int TYPE_AT = HEADER_BYTES + 1 + 3 * Long.BYTES;
    /** Up to the number of the change's table. */
    private static final int KEPT_BYTES = TYPE_AT + 1 + Integer.BYTES;

    private final InputStream in;
    private final long limit;
    private final byte[] head = new byte[KEPT_BYTES];
    private final byte[] discarded = new byte[1 << 13];
    private int headBytes;
    private ByteBuffer ready = ByteBuffer.allocate(0);
    private int bytesToPass;
    private int bytesToSkip;

    ClippedMessages(InputStream input, long limit) {
        in = new BufferedInputStream(input);
        this.limit = limit;
    }

    @Override
    public int read() throws IOException {
        var one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int most) throws IOException {
        if (!ready.hasRemaining() && bytesToPass == 0) {
            beginMessage();
        }
        if (ready.hasRemaining()) {
            int count = Math.min(most, ready.remaining());
            ready.get(buffer, offset, count);
            return count;
        }
        int count = take(buffer, offset, Math.min(most, bytesToPass));
        bytesToPass -= count;
        return count;
    }

    @Override
    public int available() throws IOException {
        return ready.hasRemaining() ? ready.remaining() : Math.min(1, in.available());
    }

    private void beginMessage() throws IOException {
        while (bytesToSkip > 0) {
            bytesToSkip -= take(discarded, 0, Math.min(discarded.length, bytesToSkip));
        }
        fillHead(HEADER_BYTES);
        int length = ByteBuffer.wrap(head).getInt(1);
        if (length <= limit) {
            ready = ByteBuffer.wrap(Arrays.copyOf(head, HEADER_BYTES));
            bytesToPass = length - Integer.BYTES;
        } else {
            fillHead(KEPT_BYTES);
            ready = ByteBuffer.wrap(Arrays.copyOf(head, KEPT_BYTES + Integer.BYTES))
                    .putInt(1, KEPT_BYTES + Integer.BYTES - 1)
                    .put(TYPE_AT, PgOutputMessage.TooLarge.TYPE)
                    .putInt(KEPT_BYTES, length);
            bytesToSkip = length + 1 - KEPT_BYTES;
        }
        headBytes = 0;
    }

    private void fillHead(int bytes) throws IOException {
        while (headBytes < bytes) {
            headBytes += take(head, headBytes, bytes - headBytes);
        }
    }

    private int take(byte[] buffer, int offset, int most) throws IOException {
        int count = in.read(buffer, offset, most);
        if (count < 0) {
            throw new EOFException("the server has closed the connection");
        }
        return count;
    }
}
