package dev.shunt.sources.postgres;

import dev.shunt.change.Units;
import dev.shunt.sources.sink.Halt;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.reflect.Field;
import java.net.Socket;
import java.net.SocketException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.function.UnaryOperator;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutorBase;

/**
 * Stops the source at a message that is too large, before the driver has seen its length. The driver would allocate
 * that much at once, and has no setting against it, so this follows the protocol's frames beneath it.
 */
final class MessageLimit extends FilterInputStream {
    /** A letter, and a length that counts itself. */
    private static final int HEADER_BYTES = 1 + Integer.BYTES;

    private final long limit;
    private int headerBytesSeen;
    private int length;
    private long bodyBytesLeft;
    private boolean exceeded;

    MessageLimit(InputStream input, long limit) {
        super(input);
        this.limit = limit;
    }

    /** The connection must be idle. The socket that it has by now is past TLS, which a socket factory's would not be. */
    static void impose(Connection connection, long limit) throws SQLException {
        filter(connection, input -> new MessageLimit(input, limit));
    }

    /** As {@link #impose}, but a message that is too large ends nothing. See {@link ClippedMessages}. */
    static void clip(Connection connection, long limit) throws SQLException {
        filter(connection, input -> new ClippedMessages(input, limit));
    }

    static Halt exceeded(int length, long limit) {
        return Halt.stopped(("the server sent a row of %s, and this node takes at most %s. Leave the large column or"
                        + " row out of the publication, or shorten it, and run shunt reset-source")
                .formatted(Units.size(length), Units.size(limit)));
    }

    private static void filter(Connection connection, UnaryOperator<InputStream> filter) throws SQLException {
        try {
            Field field = QueryExecutorBase.class.getDeclaredField("pgStream");
            field.setAccessible(true);
            var stream =
                    (PGStream) field.get(connection.unwrap(BaseConnection.class).getQueryExecutor());
            stream.changeSocket(new LimitedSocket(stream.getSocket(), filter));
        } catch (IOException e) {
            throw new SQLException(e);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("The PostgreSQL driver has changed", e);
        }
    }

    @Override
    public int read() throws IOException {
        var one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    /** The messages before the large one are still passed on, though they came in the same read. */
    @Override
    public int read(byte[] buffer, int offset, int most) throws IOException {
        int passed = 0;
        if (!exceeded) {
            int count = in.read(buffer, offset, most);
            if (count <= 0) {
                return count;
            }
            passed = follow(buffer, offset, count);
        }
        if (passed == 0) {
            throw exceeded(length, limit);
        }
        return passed;
    }

    @Override
    public long skip(long count) throws IOException {
        return readNBytes((int) Math.min(count, limit)).length;
    }

    /** Gives how many of the bytes may be passed on. */
    private int follow(byte[] buffer, int offset, int count) {
        int at = 0;
        while (at < count) {
            if (bodyBytesLeft > 0) {
                int body = (int) Math.min(bodyBytesLeft, count - at);
                bodyBytesLeft -= body;
                at += body;
                continue;
            }
            // The four bytes of the length shift the letter out.
            length = length << Byte.SIZE | Byte.toUnsignedInt(buffer[offset + at]);
            if (++headerBytesSeen == HEADER_BYTES) {
                if (length > limit) {
                    exceeded = true;
                    return at;
                }
                headerBytesSeen = 0;
                bodyBytesLeft = (long) length - Integer.BYTES;
            }
            at++;
        }
        return count;
    }

    /** Passes on what the driver asks of a socket that is connected. */
    private static final class LimitedSocket extends Socket {
        private final Socket socket;
        private final InputStream input;

        LimitedSocket(Socket socket, UnaryOperator<InputStream> filter) throws IOException {
            this.socket = socket;
            input = filter.apply(socket.getInputStream());
        }

        @Override
        public InputStream getInputStream() {
            return input;
        }

        @Override
        public OutputStream getOutputStream() throws IOException {
            return socket.getOutputStream();
        }

        @Override
        public void setTcpNoDelay(boolean on) throws SocketException {
            socket.setTcpNoDelay(on);
        }

        @Override
        public int getSendBufferSize() throws SocketException {
            return socket.getSendBufferSize();
        }

        @Override
        public int getSoTimeout() throws SocketException {
            return socket.getSoTimeout();
        }

        @Override
        public void setSoTimeout(int millis) throws SocketException {
            socket.setSoTimeout(millis);
        }

        @Override
        public boolean isClosed() {
            return socket.isClosed();
        }

        @Override
        public void close() throws IOException {
            socket.close();
        }
    }
}
