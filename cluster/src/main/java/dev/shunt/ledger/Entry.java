package dev.shunt.ledger;

import dev.shunt.codec.Codec;
import dev.shunt.planner.Plan;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A step with the term in which it was decided, which is the fence. */
public record Entry(long term, Step step) {
    private static final byte PLAIN = 0;
    private static final byte COMPRESSED = 1;
    private static final byte ABRIDGED = 2;

    /** The beginning of a migration, whose plan lacks what the live version has. */
    public record Abridged(long term, Step.BeginMigration step, Abridgement abridgement) {}

    /** A plan is large and repetitive. Rows are not worth the time. */
    public byte[] encode() {
        boolean compress = step instanceof Step.BeginMigration || step instanceof Step.BeginImport;
        return compress ? framed(COMPRESSED, Codec.encodeCompressed(this)) : framed(PLAIN, Codec.encode(this));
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
