package dev.shunt.engine.build;

import dev.shunt.engine.program.BackfillId;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.Since;
import java.util.ArrayList;
import java.util.List;

/**
 * What nodes tell each other of one backfill. Messages may come early, late, twice or out of order.
 *
 * @param epoch the one that began the sender's latest range. The message waits until the receiver has begun it too
 * @param range the epoch that began the range that it is a part of
 * @param number counts a sender's ROWS from 0. An END has how many the range had, and an ACKNOWLEDGEMENT which one found room
 */
record ShuffleMessage(Kind kind, long epoch, long range, BackfillId backfill, int number, List<Rows> rows) {
    enum Kind {
        ROWS,
        END,
        ACKNOWLEDGEMENT,

        /** From a follower, of pieces that it has borrowed. No END counts them: their lender's waits until they are acknowledged. */
        @Since(6)
        BORROWED_ROWS
    }

    record Rows(int part, int shard, byte[] packed) {}

    static int bytesOf(List<Rows> rows) {
        return rows.stream().mapToInt(some -> some.packed.length).sum();
    }

    @SuppressWarnings("EnumOrdinal") // Nodes that differ in these refuse each other's wire format.
    byte[] encode() {
        var out = new ByteWriter(64 + 16 * rows.size() + bytesOf(rows));
        out.writeByte(kind.ordinal());
        out.writeVarLong(epoch);
        out.writeVarLong(range);
        out.writeVarLong(backfill.store());
        out.writeVarLong(backfill.fill());
        out.writeVarLong(number);
        for (Rows some : rows) {
            out.writeVarLong(some.part);
            out.writeVarLong(some.shard);
            out.writeVarLong(some.packed.length);
            out.writeBytes(some.packed);
        }
        return out.toByteArray();
    }

    static ShuffleMessage decode(byte[] bytes) {
        var in = new ByteReader(bytes);
        var message = new ShuffleMessage(
                Kind.values()[in.readByte()],
                in.readVarLong(),
                in.readVarLong(),
                new BackfillId(in.readVarInt(), in.readVarInt()),
                in.readVarInt(),
                new ArrayList<>());
        while (in.hasRemaining()) {
            message.rows.add(new Rows(in.readVarInt(), in.readVarInt(), in.readBytes(in.readVarInt())));
        }
        return message;
    }
}
