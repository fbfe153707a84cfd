package dev.shunt.engine.exchange;

import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** One of the {@code parts} pieces of what a node sends another in a round. */
public record ExchangeMessage(Round round, int part, int parts, Shipment shipment) {
    private static final int PART_BYTES = 1 << 20;
    private static final int LONGEST_HEADER = 32;
    private static final int USUAL_PARCEL_HEADER = 40;

    /** Gives at least one part. All the parcels must be packed. */
    public static List<byte[]> encode(Round round, Shipment shipment) {
        List<List<Parcel.Packed>> parts = split(shipment.parcels());
        List<byte[]> encoded = new ArrayList<>(parts.size());
        for (List<Parcel.Packed> part : parts) {
            int capacity = LONGEST_HEADER;
            for (Parcel.Packed parcel : part) {
                capacity += USUAL_PARCEL_HEADER + parcel.bytes().length;
            }
            ByteWriter writer = new ByteWriter(capacity);
            writer.writeVarLong(round.epoch());
            writer.writeVarLong(round.level());
            writer.writeVarLong(encoded.size());
            writer.writeVarLong(parts.size());
            writer.writeVarLong(shipment.busyLevel());

            for (Parcel.Packed parcel : part) {
                parcel.writeTo(writer);
            }
            encoded.add(writer.toByteArray());
        }
        return encoded;
    }

    private static List<List<Parcel.Packed>> split(List<Parcel> parcels) {
        List<List<Parcel.Packed>> parts = new ArrayList<>();
        parts.add(new ArrayList<>());
        long bytes = 0;
        for (Parcel each : parcels) {
            var parcel = (Parcel.Packed) each;
            if (bytes > 0 && bytes + parcel.bytes().length > PART_BYTES) {
                parts.add(new ArrayList<>());
                bytes = 0;
            }
            parts.getLast().add(parcel);
            bytes += parcel.bytes().length;
        }
        return parts;
    }

    /** The parcels stay packed. */
    public static ExchangeMessage decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        Round round = new Round(reader.readVarLong(), reader.readVarInt());
        int part = reader.readVarInt();
        int parts = reader.readVarInt();
        int busyLevel = reader.readVarInt();

        List<Parcel> parcels = new ArrayList<>();
        while (reader.hasRemaining()) {
            parcels.add(Parcel.Packed.read(reader));
        }
        return new ExchangeMessage(round, part, parts, new Shipment(parcels, busyLevel));
    }
}
