package dev.shunt.engine.exchange;

import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * One of the {@code parts} pieces of what a node sends another in a round. With no parts, it is a notice from the round's hub.
 *
 * @param skipped numbers of nodes: to the hub, those that the sender sends nothing; in a notice, those that send the receiver nothing
 */
public record ExchangeMessage(Round round, int part, int parts, BitSet skipped, Shipment shipment) {
    private static final int PART_BYTES = 1 << 20;
    private static final int LONGEST_HEADER = 32;
    private static final int USUAL_PARCEL_HEADER = 40;

    /** Gives at least one part. All the parcels must be packed. */
    public static List<byte[]> encode(Round round, BitSet skipped, Shipment shipment) {
        List<List<Parcel>> parts = split(shipment.parcels());
        List<byte[]> encoded = new ArrayList<>(parts.size());
        for (List<Parcel> part : parts) {
            encoded.add(new ExchangeMessage(round, encoded.size(), parts.size(), skipped, shipment.withParcels(part))
                    .toBytes());
        }
        return encoded;
    }

    public static byte[] encodeNotice(Round round, BitSet skippedBy, int busyLevel) {
        return new ExchangeMessage(round, 0, 0, skippedBy, new Shipment(List.of(), busyLevel)).toBytes();
    }

    boolean isNotice() {
        return parts == 0;
    }

    private byte[] toBytes() {
        byte[] nodes = skipped.toByteArray();
        int capacity = LONGEST_HEADER + nodes.length;
        for (Parcel parcel : shipment.parcels()) {
            capacity += USUAL_PARCEL_HEADER + ((Parcel.Packed) parcel).bytes().length;
        }
        ByteWriter writer = new ByteWriter(capacity);
        writer.writeVarLong(round.epoch());
        writer.writeVarLong(round.level());
        writer.writeVarLong(part);
        writer.writeVarLong(parts);
        writer.writeVarLong(nodes.length);
        writer.writeBytes(nodes);
        writer.writeVarLong(shipment.busyLevel());
        for (Parcel parcel : shipment.parcels()) {
            ((Parcel.Packed) parcel).writeTo(writer);
        }
        return writer.toByteArray();
    }

    private static List<List<Parcel>> split(List<Parcel> parcels) {
        List<List<Parcel>> parts = new ArrayList<>();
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
        BitSet skipped = BitSet.valueOf(reader.readBytes(reader.readVarInt()));
        int busyLevel = reader.readVarInt();

        List<Parcel> parcels = new ArrayList<>();
        while (reader.hasRemaining()) {
            parcels.add(Parcel.Packed.read(reader));
        }
        return new ExchangeMessage(round, part, parts, skipped, new Shipment(parcels, busyLevel));
    }
}
