package dev.shunt.pgwire;

import dev.shunt.pgwire.message.FatalException;
import dev.shunt.pgwire.message.Frontend;
import dev.shunt.pgwire.message.FrontendMessage;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** The data of a COPY FROM STDIN, as one stream, however the client has cut it into messages. */
final class CopyData extends InputStream {
    private final Frontend frontend;
    private ByteBuffer chunk = ByteBuffer.allocate(0);
    private boolean done;

    CopyData(Frontend frontend) {
        this.frontend = frontend;
    }

    @Override
    public int read() {
        return hasMore() ? Byte.toUnsignedInt(chunk.get()) : -1;
    }

    @Override
    public int read(byte[] target, int offset, int length) {
        if (!hasMore()) {
            return -1;
        }
        int count = Math.min(length, chunk.remaining());
        chunk.get(target, offset, count);
        return count;
    }

    private boolean hasMore() {
        while (!done && !chunk.hasRemaining()) {
            FrontendMessage message = frontend.read();
            switch (message.type()) {
                case 'd' -> chunk = message.rest();
                case 'c' -> done = true;
                case 'f' ->
                    throw new SqlException(SqlState.QUERY_CANCELED, "the client gave up: " + message.readString());
                case 'H', 'S' -> {
                    // Clients send these after any Execute, before they know that it was a COPY.
                }
                default ->
                    throw new FatalException(SqlState.PROTOCOL_VIOLATION, "unexpected message during COPY FROM STDIN");
            }
        }
        return !done;
    }
}
