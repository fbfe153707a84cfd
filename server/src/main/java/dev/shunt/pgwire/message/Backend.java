package dev.shunt.pgwire.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Builds messages for a client, and sends them when enough have gathered or on {@link #flush}. A message that is begun
 * and never ended, because of an error, is dropped. A broken connection is an {@link UncheckedIOException}.
 */
public final class Backend {
    private static final int SEND_AT_BYTES = 16 << 10;
    private static final int KEPT_CAPACITY = 2 * SEND_AT_BYTES;
    private static final int FIRST_CAPACITY = 1 << 10;

    private final OutputStream output;
    private ByteBuffer buffer = ByteBuffer.allocate(FIRST_CAPACITY);

    /** Where the last whole message ends. */
    private int complete;

    /** The place of a message whose one text is not known yet. Nothing is sent unasked while there are any. */
    private record Gap(int offset, char type, Supplier<Optional<String>> text) {}

    private final List<Gap> gaps = new ArrayList<>();

    private long flushes;

    /** While a write is under way, when it last made progress. */
    private volatile OptionalLong writingSinceNanos = OptionalLong.empty();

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
        seal();
        if (isFull() && (gaps.isEmpty() || gaps.getLast().text.get().isPresent())) {
            flush();
        }
    }

    /** A message of one text, which must be known by the next {@link #flush}. Such texts become known in their order. */
    public void later(char type, Supplier<Optional<String>> text) {
        Optional<String> known = text.get();
        if (known.isPresent()) {
            begin(type).string(known.get()).end();
        } else {
            gaps.add(new Gap(complete, type, text));
        }
    }

    /** Whether it would have sent its messages, but for a text that is not known. */
    public boolean isFull() {
        return complete >= SEND_AT_BYTES;
    }

    /** Puts in the texts that were left for later. If one is still unknown, it is dropped with all that follows it. */
    public void closeGaps() {
        if (gaps.isEmpty()) {
            return;
        }
        byte[] others = Arrays.copyOf(buffer.array(), complete);
        int copied = 0;
        int end = others.length;
        buffer.clear();
        for (Gap gap : gaps) {
            Optional<String> text = gap.text.get();
            if (text.isEmpty()) {
                end = gap.offset;
                break;
            }
            complete = room(gap.offset - copied)
                    .put(others, copied, gap.offset - copied)
                    .position();
            copied = gap.offset;
            begin(gap.type).string(text.get()).seal();
        }
        complete = room(end - copied).put(others, copied, end - copied).position();
        gaps.clear();
    }

    private void seal() {
        buffer.putInt(complete + 1, buffer.position() - complete - 1);
        complete = buffer.position();
    }

    /** The bare letter that answers a request for encryption. */
    public void answerEncryption(boolean accepted) {
        complete = letter(accepted ? 'S' : 'N').buffer.position();
        flush();
    }

    /** How many times it has sent something. */
    public long flushes() {
        return flushes;
    }

    public void flush() {
        flushes += complete > 0 ? 1 : 0;
        closeGaps();
        write(buffer.array(), complete);
        buffer = buffer.capacity() > KEPT_CAPACITY ? ByteBuffer.allocate(KEPT_CAPACITY) : buffer.clear();
        complete = 0;
    }

    /** The bytes of some messages, for {@link #send}. */
    public static byte[] encode(Consumer<Backend> messages) {
        var bytes = new ByteArrayOutputStream();
        var backend = new Backend(bytes);
        messages.accept(backend);
        backend.flush();
        return bytes.toByteArray();
    }

    /** Sends whole messages now, after all earlier ones. */
    public void send(byte[] messages) {
        flush();
        write(messages, messages.length);
    }

    /** From any thread: for how long the client has taken nothing of what is being sent. */
    public Duration blockedFor() {
        OptionalLong since = writingSinceNanos;
        return since.isPresent() ? Duration.ofNanos(System.nanoTime() - since.getAsLong()) : Duration.ZERO;
    }

    /** From any thread. The bytes are whole messages. */
    synchronized void write(byte[] bytes, int length) {
        try {
            for (int sent = 0; sent < length; sent += KEPT_CAPACITY) {
                writingSinceNanos = OptionalLong.of(System.nanoTime());
                output.write(bytes, sent, Math.min(KEPT_CAPACITY, length - sent));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            writingSinceNanos = OptionalLong.empty();
        }
    }

    private ByteBuffer room(int bytes) {
        if (buffer.remaining() < bytes) {
            int needed = buffer.position() + bytes;
            int capacity =
                    needed <= KEPT_CAPACITY ? Math.min(2 * needed, KEPT_CAPACITY) : 2 * buffer.capacity() + bytes;
            buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
        }
        return buffer;
    }
}
