package dev.shunt.pgwire.message;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.locks.ReentrantLock;

/** Reads a client's messages. A closed or broken connection is an {@link UncheckedIOException}. */
public final class Frontend {
    private static final int MAX_GREETING_BYTES = 10_000;
    private static final int MAX_MESSAGE_BYTES = 64 << 20;
    private static final int MAX_LOOK_AHEAD_BYTES = 32 << 10;
    /** The data of a COPY is one stream, so a long message of it is given out as several. */
    private static final int COPY_PIECE_BYTES = 16 << 10;

    private static final char COPY_DATA = 'd';
    private static final char UNTYPED = '\0';

    private final Socket socket;
    private final DataInputStream input;
    private final MessageMemory.Room room;
    /** What is still to be read of the last CopyData. */
    private int copyBytesLeft;

    /** Held while the socket is read, which {@link #lookAhead} does from another thread. */
    private final ReentrantLock reading = new ReentrantLock();

    public Frontend(Socket socket, MessageMemory memory) throws IOException {
        this.socket = socket;
        this.room = memory.open();
        this.input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    }

    public MessageMemory.Room room() {
        return room;
    }

    /** A connection's first message, which has no type. */
    public FrontendMessage readGreeting() {
        return read(false, MAX_GREETING_BYTES);
    }

    /** A client that has not proved who it is cannot make the server hold much. */
    public FrontendMessage readUnauthenticated() {
        return read(true, MAX_GREETING_BYTES);
    }

    /** One for which there is no room is skipped, and fails when its body is asked for. So the client hears why, and stays connected. */
    public FrontendMessage read() {
        return read(true, MAX_MESSAGE_BYTES);
    }

    /** Waits for the next message to begin, and leaves it unread. */
    public char peekType() {
        reading.lock();
        try {
            input.mark(1);
            char type = (char) input.readUnsignedByte();
            input.reset();
            return type;
        } catch (IOException e) {
            throw failure(e);
        } finally {
            reading.unlock();
        }
    }

    /** What lies behind the messages that the client has sent ahead. */
    enum Ahead {
        NOTHING,
        THE_END,
        TOO_FAR,
        /** The thread that is reading will see for itself. */
        BEING_READ
    }

    /** From any thread. It consumes nothing, and takes a millisecond. */
    Ahead lookAhead() {
        if (!reading.tryLock()) {
            return Ahead.BEING_READ;
        }
        try {
            int patience = socket.getSoTimeout();
            socket.setSoTimeout(1);
            input.mark(MAX_LOOK_AHEAD_BYTES + 1);
            try {
                return input.readNBytes(MAX_LOOK_AHEAD_BYTES).length < MAX_LOOK_AHEAD_BYTES
                        ? Ahead.THE_END
                        : Ahead.TOO_FAR;
            } finally {
                input.reset();
                socket.setSoTimeout(patience);
            }
        } catch (SocketTimeoutException _) {
            return Ahead.NOTHING;
        } catch (IOException _) {
            return Ahead.THE_END;
        } finally {
            reading.unlock();
        }
    }

    /** How long each read may wait from now on. Zero is for ever. */
    public void allowSilence(Duration limit) {
        reading.lock();
        try {
            socket.setSoTimeout((int) limit.toMillis());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            reading.unlock();
        }
    }

    /** Gives back the room of the last message, as reading the next one does. */
    public void release() {
        room.release();
    }

    private FrontendMessage read(boolean typed, int maxBytes) {
        release();
        reading.lock();
        try {
            if (copyBytesLeft > 0) {
                return readCopyPiece();
            }
            char type = typed ? (char) input.readUnsignedByte() : UNTYPED;
            int length = input.readInt() - Integer.BYTES;
            if (length < 0 || length > maxBytes) {
                throw new FatalException(
                        SqlState.PROTOCOL_VIOLATION,
                        "a message of %d bytes is refused; the limit is %d".formatted(length, maxBytes));
            }
            if (type == COPY_DATA) {
                copyBytesLeft = length;
                return readCopyPiece();
            }
            try {
                room.take(length);
            } catch (SqlException refusal) {
                input.skipNBytes(length);
                return FrontendMessage.refused(type, refusal);
            }
            return new FrontendMessage(type, readBody(length));
        } catch (IOException e) {
            throw failure(e);
        } finally {
            reading.unlock();
        }
    }

    private FrontendMessage readCopyPiece() throws IOException {
        int length = Math.min(copyBytesLeft, COPY_PIECE_BYTES);
        copyBytesLeft -= length;
        return new FrontendMessage(COPY_DATA, readBody(length));
    }

    /** It grows with what arrives, so a length alone allocates nothing. */
    private byte[] readBody(int length) throws IOException {
        byte[] body = input.readNBytes(length);
        if (body.length < length) {
            throw new EOFException();
        }
        return body;
    }

    private static RuntimeException failure(IOException cause) {
        return cause instanceof SocketTimeoutException
                ? new FatalException(
                        SqlState.IDLE_IN_TRANSACTION, "terminating connection due to idle-in-transaction timeout")
                : new UncheckedIOException(cause);
    }
}
