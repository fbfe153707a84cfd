package dev.shunt.ledger;

import dev.shunt.codec.Codec;
import dev.shunt.planner.Plan;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.Lz4Block;
import dev.shunt.protocol.WritePart;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/** A step with the term in which it was decided, which is the fence. */
public record Entry(long term, Step step) {
    private static final byte PLAIN = 0;
    private static final byte COMPRESSED = 1;
    private static final byte ABRIDGED = 2;

    /** The plain length, and then a block of LZ4. */
    private static final byte LZ4 = 3;

    /** The plain length, and then the entry, whose large blocks of rows are compressed by themselves. From feature level 6 on. */
    private static final byte WITH_COMPRESSED_ROWS = 4;

    private static final int LONG_HEADER_BYTES = 1 + Integer.BYTES;

    /** The disk writes whole pages. */
    private static final int LEAST_LZ4_BYTES = 4 << 10;

    /** The beginning of a migration, whose plan lacks what the live version has. */
    public record Abridged(long term, Step.BeginMigration step, Abridgement abridgement) {}

    /** A plan is large and repetitive. Rows get a quicker method, as their writer waits. Every voter writes them. */
    public byte[] encode() {
        boolean compress = step instanceof Step.BeginMigration || step instanceof Step.BeginImport;
        return compress ? framed(COMPRESSED, Codec.encodeCompressed(this)) : quicklyCompressed(Codec.encode(this));
    }

    /** The same, but that writes which were compressed on their arrival are left as they are. */
    public byte[] encode(int featureLevel) {
        if (!(step instanceof Step.AcceptWrites writes)) {
            return encode();
        }
        long all = 0;
        long onArrival = 0;
        long saved = 0;
        for (WritePart part : writes.parts()) {
            ChangeBlock changes = part.changes();
            all += changes.bytes().length;
            onArrival += changes.isCompressedOnArrival(featureLevel) ? changes.bytes().length : 0;
            saved += changes.compressed()
                    .map(block -> block.plainLength() - block.bytes().length)
                    .orElse(0);
        }
        if (2 * onArrival <= all && saved == 0) {
            return encode();
        }
        byte[] body = Codec.encode(this);
        return framed(WITH_COMPRESSED_ROWS, Math.toIntExact(body.length + saved), body);
    }

    private static byte[] quicklyCompressed(byte[] plain) {
        return Optional.of(plain)
                .filter(_ -> plain.length >= LEAST_LZ4_BYTES)
                .flatMap(Lz4Block::of)
                .map(block -> framed(LZ4, plain.length, block.bytes()))
                .orElseGet(() -> framed(PLAIN, plain));
    }

    /** The length of an encoded one, if its rows were not compressed. */
    static int plainLength(byte[] bytes) {
        return bytes[0] == LZ4 || bytes[0] == WITH_COMPRESSED_ROWS
                ? ByteBuffer.wrap(bytes).getInt(1)
                : bytes.length;
    }

    /** The same, but that a plan which was made from this journal leaves out what it does not change. */
    public byte[] encode(Journal journal) {
        if (!(step instanceof Step.BeginMigration begin && journal.isBasisOf(begin))) {
            return encode();
        }
        Plan plan = begin.migration().plan();
        var abridgement = Abridgement.of(plan, journal.live());
        return framed(
                ABRIDGED,
                Codec.encodeCompressed(
                        new Abridged(term, begin.with(abridgement.shorten(plan, journal.live())), abridgement)));
    }

    private static byte[] framed(byte kind, byte[] body) {
        return ByteBuffer.allocate(1 + body.length).put(kind).put(body).array();
    }

    private static byte[] framed(byte kind, int plainLength, byte[] body) {
        return ByteBuffer.allocate(LONG_HEADER_BYTES + body.length)
                .put(kind)
                .putInt(plainLength)
                .put(body)
                .array();
    }

    /** A plan that was made from another version than the journal's stays incomplete. Its step is void there anyway. */
    public static Entry decode(byte[] bytes, Journal journal) {
        if (bytes[0] == LZ4 || bytes[0] == WITH_COMPRESSED_ROWS) {
            byte[] body = Arrays.copyOfRange(bytes, LONG_HEADER_BYTES, bytes.length);
            return Codec.decode(bytes[0] == LZ4 ? new Lz4Block(plainLength(bytes), body).plain() : body, Entry.class);
        }
        byte[] body = Arrays.copyOfRange(bytes, 1, bytes.length);
        if (bytes[0] == ABRIDGED) {
            Abridged entry = Codec.decodeCompressed(body, Abridged.class);
            Step.BeginMigration begin = entry.step;
            return new Entry(
                    entry.term,
                    journal.isBasisOf(begin)
                            ? begin.with(
                                    entry.abridgement.restore(begin.migration().plan(), journal.live()))
                            : begin);
        }
        return bytes[0] == COMPRESSED ? Codec.decodeCompressed(body, Entry.class) : Codec.decode(body, Entry.class);
    }
}
