package dev.shunt.engine.exchange;

import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** One of the {@code parts} pieces of what a node sends another in a round. */
public record ExchangeMessage(Round round, int part, int parts, Shipment shipment) {
    private static final int PART_BYTES = 1 << 20;
    private static final int LONGEST_HEADER = 32;
    private static final int LONGEST_PARCEL_HEADER = 10;

    /** Gives at least one part. */
    public static List<byte[]> encode(Round round, Shipment shipment) {
        List<List<Parcel>> parts = split(shipment.parcels());
        List<byte[]> encoded = new ArrayList<>(parts.size());
        for (List<Parcel> part : parts) {
            int capacity = LONGEST_HEADER;
            for (Parcel parcel : part) {
                capacity += LONGEST_PARCEL_HEADER + parcel.length();
            }
            ByteWriter writer = new ByteWriter(capacity);
            writer.writeVarLong(round.epoch());
            writer.writeVarLong(round.level());
            writer.writeVarLong(encoded.size());
            writer.writeVarLong(parts.size());
            writer.writeVarLong(shipment.busyLevel());

            for (Parcel parcel : part) {
                writer.writeVarLong(parcel.shard());
                writer.writeVarLong(parcel.length());
                writer.writeBytes(parcel.bytes(), parcel.offset(), parcel.length());
            }
            encoded.add(writer.toByteArray());
        }
        return encoded;
    }

    private static List<List<Parcel>> split(List<Parcel> parcels) {
        List<List<Parcel>> parts = new ArrayList<>();
        parts.add(new ArrayList<>());
        long bytes = 0;
        for (Parcel parcel : parcels) {
            if (bytes > 0 && bytes + parcel.length() > PART_BYTES) {
                parts.add(new ArrayList<>());
                bytes = 0;
            }
            parts.getLast().add(parcel);
            bytes += parcel.length();
        }
        return parts;
    }

    /** Reads only the headers; the parcels still lie in {@code bytes}. */
    public static ExchangeMessage decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        Round round = new Round(reader.readVarLong(), reader.readVarInt());
        int part = reader.readVarInt();
        int parts = reader.readVarInt();
        int busyLevel = reader.readVarInt();

        List<Parcel> parcels = new ArrayList<>();
        while (reader.hasRemaining()) {
            int shard = reader.readVarInt();
            int length = reader.readVarInt();
            parcels.add(new Parcel(shard, bytes, reader.position(), length));
            reader.skip(length);
        }
        return new ExchangeMessage(round, part, parts, new Shipment(parcels, busyLevel));
    }
}
