package dev.shunt.engine.store;

import dev.shunt.batch.Totals;
import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Accumulator.Kind;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCodec;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;

/**
 * A reusable view of one group's stored value, which is a field for each accumulator that is not empty. A field starts
 * with the accumulator's id and its form, so those that the store no longer names can be passed over.
 */
final class GroupRecord {
    private static final int FORM_BITS = 2;
    private static final int INTEGER = 0;
    private static final int NUMERIC = 1;
    private static final int EXTREMES = 2;
    /** Not a field, but the newest segment whose fields were copied into the record. It comes first, if at all. */
    private static final int MARK = 3;

    private static final int ABSENT = -1;

    private final int[] ids;
    private final Kind[] kinds;
    private final int[] forms;
    private final int[] fieldStart;
    private final int[] valueStart;
    private final int[] fieldEnd;

    /** The value of each field of the INTEGER form. */
    private final long[] integers;

    private byte[] bytes;

    GroupRecord(int[] ids, Kind[] kinds) {
        this.ids = ids;
        this.kinds = kinds;
        this.forms = new int[ids.length];
        this.fieldStart = new int[ids.length];
        this.valueStart = new int[ids.length];
        this.fieldEnd = new int[ids.length];
        this.integers = new long[ids.length];
    }

    static int[] ids(List<Accumulator> accumulators) {
        return accumulators.stream().mapToInt(Accumulator::id).toArray();
    }

    static Kind[] kinds(List<Accumulator> accumulators) {
        return accumulators.stream().map(Accumulator::kind).toArray(Kind[]::new);
    }

    /** Turns to another value, which is null if the group has no record. */
    void open(byte[] value) {
        bytes = value;
        Arrays.fill(fieldStart, ABSENT);
        if (value == null) {
            return;
        }
        ByteReader reader = new ByteReader(value, copiedThrough(value) == 0 ? 0 : 1 + Integer.BYTES);
        int expected = 0;
        while (reader.hasRemaining()) {
            int start = reader.position();
            long tag = reader.readVarLong();
            int form = (int) (tag & ((1 << FORM_BITS) - 1));
            int length = form == EXTREMES ? reader.readVarInt() : 0;
            int payload = reader.position();
            long integer = 0;
            switch (form) {
                case INTEGER -> integer = reader.readSignedVarLong();
                case NUMERIC -> RowCodec.skip(reader);
                default -> reader.skip(length);
            }
            int accumulator = positionOf((int) (tag >>> FORM_BITS), expected);
            if (accumulator != ABSENT) {
                forms[accumulator] = form;
                integers[accumulator] = integer;
                fieldStart[accumulator] = start;
                valueStart[accumulator] = payload;
                fieldEnd[accumulator] = reader.position();
                expected = accumulator + 1;
            }
        }
    }

    /** The space of the newest segment whose fields a stored record has, or 0. The record may be null. */
    static int copiedThrough(byte[] value) {
        return value == null || value.length == 0 || value[0] != MARK ? 0 : new ByteReader(value, 1).readInt();
    }

    static void writeMark(int copiedThrough, ByteWriter writer) {
        if (copiedThrough != 0) {
            writer.writeByte(MARK);
            writer.writeInt(copiedThrough);
        }
    }

    /** Writes a total from a segment, where its class and scale mean nothing, in the form that the accumulator keeps. */
    void writeTotal(int accumulator, Object total, ByteWriter writer) {
        if (kinds[accumulator] == Kind.NUMERIC_TOTAL) {
            writeField(accumulator, (BigDecimal) KeyCodec.canonical(Totals.exact(total)), writer);
        } else if (total instanceof Long small) {
            writeField(accumulator, small, writer);
        } else {
            BigInteger integer = ((BigDecimal) total).toBigIntegerExact();
            if (integer.bitLength() < Long.SIZE) {
                writeField(accumulator, integer.longValue(), writer);
            } else {
                writeField(accumulator, new BigDecimal(integer), writer);
            }
        }
    }

    /** Fields lie in the order of the store that wrote them, which is nearly always this one's. */
    private int positionOf(int id, int expected) {
        for (int step = 0; step < ids.length; step++) {
            int position = expected + step < ids.length ? expected + step : expected + step - ids.length;
            if (ids[position] == id) {
                return position;
            }
        }
        return ABSENT;
    }

    boolean hasRow() {
        return fieldStart[0] != ABSENT;
    }

    /** A Long, unless the total is too large for one. */
    Number integerTotal(int accumulator) {
        if (fieldStart[accumulator] != ABSENT && forms[accumulator] == NUMERIC) {
            return numeric(accumulator);
        }
        return fieldStart[accumulator] == ABSENT ? 0 : integers[accumulator];
    }

    BigDecimal numeric(int accumulator) {
        return fieldStart[accumulator] == ABSENT ? BigDecimal.ZERO : (BigDecimal) RowCodec.read(reader(accumulator));
    }

    Extremes extremes(int accumulator) {
        boolean greatestFirst = kinds[accumulator] == Kind.MAXIMUM;
        return fieldStart[accumulator] == ABSENT
                ? new Extremes(greatestFirst)
                : new Extremes(reader(accumulator), greatestFirst);
    }

    /** The accumulator as a row shows it. */
    Object value(int accumulator) {
        return switch (kinds[accumulator]) {
            case BIGINT_TOTAL -> integerTotal(accumulator);
            case NUMERIC_TOTAL -> numeric(accumulator);
            case MINIMUM, MAXIMUM -> fieldStart[accumulator] == ABSENT ? null : Extremes.readValue(reader(accumulator));
        };
    }

    private ByteReader reader(int accumulator) {
        return new ByteReader(bytes, valueStart[accumulator]);
    }

    void copyField(int accumulator, ByteWriter writer) {
        if (fieldStart[accumulator] != ABSENT) {
            writer.writeBytes(bytes, fieldStart[accumulator], fieldEnd[accumulator] - fieldStart[accumulator]);
        }
    }

    void writeField(int accumulator, long total, ByteWriter writer) {
        if (total != 0) {
            writeTag(accumulator, INTEGER, writer);
            writer.writeSignedVarLong(total);
        }
    }

    void writeField(int accumulator, BigDecimal total, ByteWriter writer) {
        if (total.signum() != 0) {
            writeTag(accumulator, NUMERIC, writer);
            RowCodec.write(writer, total);
        }
    }

    void writeField(int accumulator, Extremes extremes, ByteWriter writer, ByteWriter scratch) {
        if (extremes.value() != null) {
            scratch.reset();
            extremes.writeTo(scratch);
            writeTag(accumulator, EXTREMES, writer);
            writer.writeVarLong(scratch.size());
            writer.writeBytes(scratch.array(), 0, scratch.size());
        }
    }

    private void writeTag(int accumulator, int form, ByteWriter writer) {
        writer.writeVarLong(((long) ids[accumulator] << FORM_BITS) | form);
    }
}
