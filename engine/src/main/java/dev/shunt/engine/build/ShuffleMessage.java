package dev.shunt.engine.build;

import dev.shunt.engine.program.BackfillId;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * What nodes tell each other of one backfill. Messages may come early, late, twice or out of order.
 *
 * @param epoch the one that started the backfill
 * @param number counts a sender's ROWS from 0. An END has how many there were, and an ACKNOWLEDGEMENT which one was stored
 */
record ShuffleMessage(Kind kind, long epoch, BackfillId backfill, int number, List<Part> parts) {
    enum Kind {
        ROWS,
        END,
        ACKNOWLEDGEMENT
    }

    record Part(int segment, int shard, byte[] chunk) {}

    int chunkBytes() {
        return parts.stream().mapToInt(part -> part.chunk.length).sum();
    }

    @SuppressWarnings("EnumOrdinal") // Nodes that differ in these refuse each other's wire format.
    byte[] encode() {
        var out = new ByteWriter(64 + 32 * parts.size() + chunkBytes());
        out.writeByte(kind.ordinal());
        out.writeVarLong(epoch);
        out.writeVarLong(backfill.store());
        out.writeVarLong(backfill.fill());
        out.writeVarLong(number);
        for (Part part : parts) {
            out.writeVarLong(part.segment);
            out.writeVarLong(part.shard);
            out.writeVarLong(part.chunk.length);
            out.writeBytes(part.chunk);
        }
        return out.toByteArray();
    }

    static ShuffleMessage decode(byte[] bytes) {
        var in = new ByteReader(bytes);
        var message = new ShuffleMessage(
                Kind.values()[in.readByte()],
                in.readVarLong(),
                new BackfillId(in.readVarInt(), in.readVarInt()),
                in.readVarInt(),
                new ArrayList<>());
        while (in.hasRemaining()) {
            message.parts.add(new Part(in.readVarInt(), in.readVarInt(), in.readBytes(in.readVarInt())));
        }
        return message;
    }
}
