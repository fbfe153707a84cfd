package dev.shunt.pgwire.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/**
 * Builds messages for a client, and sends them when enough have gathered or on {@link #flush}. A message that is begun
 * and never ended, because of an error, is dropped. A broken connection is an {@link UncheckedIOException}.
 */
public final class Backend {
    private static final int SEND_AT_BYTES = 32 << 10;
    private static final int FIRST_CAPACITY = 2 * SEND_AT_BYTES;

    private final OutputStream output;
    private ByteBuffer buffer = ByteBuffer.allocate(FIRST_CAPACITY);

    /** Where the last whole message ends. */
    private int complete;

    public Backend(OutputStream output) {
        this.output = output;
    }

    public Backend begin(char type) {
        buffer.position(complete);
        return letter(type).int32(0);
    }

    public Backend letter(char letter) {
        room(1).put((byte) letter);
        return this;
    }

    public Backend int16(int value) {
        room(2).putShort((short) value);
        return this;
    }

    public Backend int32(int value) {
        room(4).putInt(value);
        return this;
    }

    public Backend bytes(byte[] bytes) {
        room(bytes.length).put(bytes);
        return this;
    }

    public Backend string(String text) {
        return bytes(text.replace('\0', ' ').getBytes(UTF_8)).letter('\0');
    }

    public void end() {
        buffer.putInt(complete + 1, buffer.position() - complete - 1);
        complete = buffer.position();
        if (complete >= SEND_AT_BYTES) {
            flush();
        }
    }

    /** The bare letter that answers a request for encryption. */
    public void answerEncryption(boolean accepted) {
        complete = letter(accepted ? 'S' : 'N').buffer.position();
        flush();
    }

    public void flush() {
        try {
            output.write(buffer.array(), 0, complete);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        buffer = buffer.capacity() > FIRST_CAPACITY ? ByteBuffer.allocate(FIRST_CAPACITY) : buffer.clear();
        complete = 0;
    }

    private ByteBuffer room(int bytes) {
        if (buffer.remaining() < bytes) {
            buffer = ByteBuffer.allocate(2 * buffer.capacity() + bytes).put(buffer.flip());
        }
        return buffer;
    }
}
