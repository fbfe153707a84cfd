package dev.shunt.pgwire.format;

import dev.shunt.value.ArrayValue;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.PartCounter;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Objects;

/** The binary form of an array: its dimensions, a flag for NULLs, its elements' type, its bounds, and each element after its length. */
final class BinaryArray {
    private BinaryArray() {}

    static byte[] encode(ArrayValue array, WireType element) {
        var out = new ByteWriter();
        out.writeInt(array.size() == 0 ? 0 : 1);
        out.writeInt(array.elements().stream().anyMatch(Objects::isNull) ? 1 : 0);
        out.writeInt(element.oid());
        if (array.size() > 0) {
            out.writeInt(array.size());
            out.writeInt(1);
        }
        for (Object value : array.elements()) {
            byte[] bytes = value == null ? new byte[0] : WireValues.toBinary(value, element);
            out.writeInt(value == null ? -1 : bytes.length);
            out.writeBytes(bytes);
        }
        return out.toByteArray();
    }

    static ArrayValue decode(ByteBuffer data, WireType type) {
        WireType element = WireType.of(type.type().element());
        var in = new ByteReader(data.array());
        try {
            int dimensions = in.readInt();
            in.skip(Integer.BYTES);
            boolean ofElements = in.readInt() == element.oid();
            int size = dimensions == 0 ? 0 : in.readInt();
            if (dimensions != 0 && (dimensions != 1 || in.readInt() != 1)) {
                throw new SqlException(
                        SqlState.FEATURE_NOT_SUPPORTED, "an array must have one dimension, which starts at 1");
            }
            var elements = new ArrayList<>();
            var counter = new PartCounter();
            while (in.hasRemaining()) {
                counter.count();
                int length = in.readInt();
                elements.add(length == -1 ? null : WireValues.fromBinary(in.readBytes(length), element));
            }
            if (!ofElements || elements.size() != size) {
                throw WireValues.malformed(type);
            }
            return new ArrayValue(elements);
        } catch (IndexOutOfBoundsException cutShort) {
            throw WireValues.malformed(type);
        }
    }
}
