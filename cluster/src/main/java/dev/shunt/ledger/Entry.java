package dev.shunt.ledger;

import dev.shunt.codec.Codec;
import dev.shunt.planner.Plan;
import java.nio.ByteBuffer;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Factory;

/** A step with the term in which it was decided, which is the fence. */
public record Entry(long term, Step step) {
    private static final byte PLAIN = 0;
    private static final byte COMPRESSED = 1;
    private static final byte ABRIDGED = 2;

    /** The plain length, and then a block of LZ4. */
    private static final byte LZ4 = 3;

    private static final int LZ4_HEADER_BYTES = 1 + Integer.BYTES;

    /** The disk writes whole pages. */
    private static final int LEAST_LZ4_BYTES = 4 << 10;

    /** The beginning of a migration, whose plan lacks what the live version has. */
    public record Abridged(long term, Step.BeginMigration step, Abridgement abridgement) {}

    /** A plan is large and repetitive. Rows get a quicker method, as their writer waits. Every voter writes them. */
    public byte[] encode() {
        boolean compress = step instanceof Step.BeginMigration || step instanceof Step.BeginImport;
        return compress ? framed(COMPRESSED, Codec.encodeCompressed(this)) : quicklyCompressed(Codec.encode(this));
    }

    private static byte[] quicklyCompressed(byte[] plain) {
        byte[] block = plain.length < LEAST_LZ4_BYTES
                ? plain
                : LZ4Factory.safeInstance().fastCompressor().compress(plain);
        return block.length >= plain.length - plain.length / 8
                ? framed(PLAIN, plain)
                : ByteBuffer.allocate(LZ4_HEADER_BYTES + block.length)
                        .put(LZ4)
                        .putInt(plain.length)
                        .put(block)
                        .array();
    }

    /** The length of an encoded one, if its rows were not compressed. */
    static int plainLength(byte[] bytes) {
        return bytes[0] == LZ4 ? ByteBuffer.wrap(bytes).getInt(1) : bytes.length;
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

    /** A plan that was made from another version than the journal's stays incomplete. Its step is void there anyway. */
    public static Entry decode(byte[] bytes, Journal journal) {
        if (bytes[0] == LZ4) {
            byte[] plain = LZ4Factory.safeInstance()
                    .fastDecompressor()
                    .decompress(bytes, LZ4_HEADER_BYTES, plainLength(bytes));
            return Codec.decode(plain, Entry.class);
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
