package dev.shunt.ledger;

import dev.shunt.codec.Codec;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A step with the term in which it was decided, which is the fence. */
public record Entry(long term, Step step) {
    private static final byte PLAIN = 0;
    private static final byte COMPRESSED = 1;

    /** A plan is large and repetitive. Rows are not worth the time. */
    public byte[] encode() {
        boolean compress = step instanceof Step.BeginMigration || step instanceof Step.BeginImport;
        byte[] body = compress ? Codec.encodeCompressed(this) : Codec.encode(this);
        return ByteBuffer.allocate(1 + body.length)
                .put(compress ? COMPRESSED : PLAIN)
                .put(body)
                .array();
    }

    public static Entry decode(byte[] bytes) {
        byte[] body = Arrays.copyOfRange(bytes, 1, bytes.length);
        return bytes[0] == COMPRESSED ? Codec.decodeCompressed(body, Entry.class) : Codec.decode(body, Entry.class);
    }
}
