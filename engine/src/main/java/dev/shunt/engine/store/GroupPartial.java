package dev.shunt.engine.store;

import dev.shunt.dataflow.Accumulator.Kind;
import dev.shunt.engine.guard.EpochGuard;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.LongForm;
import dev.shunt.value.LongValues;
import dev.shunt.value.Numerics;
import dev.shunt.value.RowCodec;
import java.math.BigDecimal;

/** What some rows add to each accumulator of one group. */
final class GroupPartial extends PartialAggregate {
    private final Kind[] kinds;

    /** For a BIGINT total the sum, and for a NUMERIC total the digits of a sum that has its place's scale. */
    private final long[] integers;

    private byte[] scales;

    /** {@link ValueCounts} for an extreme, and for a total the BigDecimal that a long cannot hold; null if none. */
    private Object[] others;

    /** Nothing was added outside these positions. A fill mostly feeds only the last few of many accumulators. */
    private int first = Integer.MAX_VALUE;

    private int last = -1;

    GroupPartial(byte[] key, Kind[] kinds) {
        super(key);
        this.kinds = kinds;
        this.integers = new long[kinds.length];
    }

    void add(int accumulator, Object value, long copies) {
        if (value == null) {
            return;
        }
        include(accumulator);
        switch (kinds[accumulator]) {
            case BIGINT_TOTAL -> {
                if (value instanceof Long integer) {
                    addInteger(accumulator, integer, copies);
                } else {
                    addNumeric(accumulator, (BigDecimal) value, copies);
                }
            }
            case NUMERIC_TOTAL ->
                addToNumericTotal(
                        accumulator,
                        value instanceof Long integer ? BigDecimal.valueOf(integer) : (BigDecimal) value,
                        copies);
            case MINIMUM, MAXIMUM -> valuesFor(accumulator).add(value, copies);
        }
    }

    private void include(int accumulator) {
        first = Math.min(first, accumulator);
        last = Math.max(last, accumulator);
    }

    private void addInteger(int accumulator, long value, long copies) {
        long added = value * copies;
        if (isExact(value, copies) && canAdd(integers[accumulator], added)) {
            integers[accumulator] += added;
        } else {
            addNumeric(accumulator, BigDecimal.valueOf(value), copies);
        }
    }

    private void addToNumericTotal(int accumulator, BigDecimal value, long copies) {
        if (Math.abs(copies) == 1 && Numerics.isCompact(value) && LongForm.numeric(value.scale()) != null) {
            addDigits(accumulator, copies * Numerics.unscaled(value), value.scale());
        } else {
            addNumeric(accumulator, value, copies);
        }
    }

    /** Adds to a NUMERIC total, at the greater of the two scales if a long can hold that. */
    private void addDigits(int accumulator, long digits, int scale) {
        scales = scales == null ? new byte[kinds.length] : scales;
        long held = integers[accumulator];
        int heldScale = held == 0 ? scale : scales[accumulator];
        int shift = Math.abs(scale - heldScale);
        if (shift <= Numerics.COMPACT_DIGITS) {
            long coarse = scale < heldScale ? digits : held;
            long fine = scale < heldScale ? held : digits;
            long factor = Numerics.powerOfTen(shift);
            if (isExact(coarse, factor) && canAdd(coarse * factor, fine)) {
                integers[accumulator] = coarse * factor + fine;
                scales[accumulator] = (byte) Math.max(scale, heldScale);
                return;
            }
        }
        addNumeric(accumulator, BigDecimal.valueOf(digits, scale), 1);
    }

    private static boolean isExact(long value, long copies) {
        return Math.multiplyHigh(value, copies) == (value * copies) >> (Long.SIZE - 1);
    }

    private static boolean canAdd(long first, long second) {
        long sum = first + second;
        return ((first ^ sum) & (second ^ sum)) >= 0;
    }

    /** An integer total with this partial aggregate added. Both it and the result are Longs if they fit, and else BigDecimals. */
    Number addedTo(Number total, int accumulator) {
        if (total instanceof Long small && numeric(accumulator) == null && canAdd(small, integers[accumulator])) {
            return small + integers[accumulator];
        }
        BigDecimal sum = total instanceof Long small ? BigDecimal.valueOf(small) : (BigDecimal) total;
        sum = sum.add(BigDecimal.valueOf(integers[accumulator]));
        sum = numeric(accumulator) == null ? sum : sum.add(numeric(accumulator));
        if (sum.toBigInteger().bitLength() < Long.SIZE) {
            return sum.longValue();
        }
        return sum;
    }

    private void addNumeric(int accumulator, BigDecimal value, long copies) {
        BigDecimal total = numeric(accumulator);
        if (total == null) {
            EpochGuard.keep(2 * LongValues.bytesOf(value));
        }
        if (copies == -1) {
            total = total == null ? value.negate() : total.subtract(value);
        } else {
            BigDecimal added = copies == 1 ? value : value.multiply(BigDecimal.valueOf(copies));
            total = total == null ? added : total.add(added);
        }
        set(accumulator, total);
    }

    private ValueCounts valuesFor(int accumulator) {
        ValueCounts values = values(accumulator);
        if (values == null) {
            values = new ValueCounts(kinds[accumulator] == Kind.MAXIMUM);
            set(accumulator, values);
        }
        return values;
    }

    private void set(int accumulator, Object other) {
        if (others == null) {
            others = new Object[kinds.length];
        }
        others[accumulator] = other;
    }

    /** All that is added to a NUMERIC total. */
    BigDecimal numericTotal(int accumulator) {
        BigDecimal rest = numeric(accumulator);
        if (integers[accumulator] == 0) {
            return rest == null ? BigDecimal.ZERO : rest;
        }
        BigDecimal digits = BigDecimal.valueOf(integers[accumulator], scales[accumulator]);
        return rest == null ? digits : digits.add(rest);
    }

    private BigDecimal numeric(int accumulator) {
        return others == null ? null : (BigDecimal) others[accumulator];
    }

    ValueCounts values(int accumulator) {
        return others == null ? null : (ValueCounts) others[accumulator];
    }

    boolean touches(int accumulator) {
        return switch (kinds[accumulator]) {
            case BIGINT_TOTAL -> integers[accumulator] != 0 || hasNumeric(accumulator);
            case NUMERIC_TOTAL ->
                hasNumeric(accumulator) ? numericTotal(accumulator).signum() != 0 : integers[accumulator] != 0;
            case MINIMUM, MAXIMUM ->
                values(accumulator) != null && !values(accumulator).isEmpty();
        };
    }

    private boolean hasOther(int accumulator) {
        return others != null
                && others[accumulator] != null
                && (others[accumulator] instanceof ValueCounts values ? !values.isEmpty() : hasNumeric(accumulator));
    }

    private boolean hasNumeric(int accumulator) {
        return numeric(accumulator) != null && numeric(accumulator).signum() != 0;
    }

    @Override
    public boolean isEmpty() {
        for (int accumulator = first; accumulator <= last; accumulator++) {
            if (touches(accumulator)) {
                return false;
            }
        }
        return true;
    }

    /** Each amount after its tag, then a zero. A tag is twice the position plus one, or plus two if no long follows. */
    @Override
    public void writeTo(ByteWriter writer) {
        for (int accumulator = first; accumulator <= last; accumulator++) {
            if (integers[accumulator] != 0) {
                writeSum(
                        writer,
                        accumulator,
                        kinds[accumulator],
                        integers[accumulator],
                        scales == null ? 0 : scales[accumulator]);
            }
            if (hasOther(accumulator)) {
                writer.writeVarLong(2L * accumulator + 2);
                switch (kinds[accumulator]) {
                    case BIGINT_TOTAL, NUMERIC_TOTAL -> RowCodec.write(writer, numeric(accumulator));
                    case MINIMUM, MAXIMUM -> values(accumulator).writeTo(writer);
                }
            }
        }
        writer.writeVarLong(0);
    }

    private static void writeSum(ByteWriter writer, int accumulator, Kind kind, long digits, int scale) {
        if (kind == Kind.BIGINT_TOTAL) {
            writer.writeVarLong(2L * accumulator + 1);
            writer.writeSignedVarLong(digits);
        } else {
            writer.writeVarLong(2L * accumulator + 2);
            RowCodec.write(writer, LongForm.numeric(scale), digits);
        }
    }

    @Override
    public int addFrom(ByteReader reader) {
        int rows = 1;
        for (int tag = reader.readVarInt(); tag != 0; tag = reader.readVarInt()) {
            int accumulator = (tag - 1) / 2;
            include(accumulator);
            if (tag % 2 == 1) {
                addInteger(accumulator, reader.readSignedVarLong(), 1);
                continue;
            }
            switch (kinds[accumulator]) {
                case BIGINT_TOTAL, NUMERIC_TOTAL -> {
                    LongForm form = kinds[accumulator] == Kind.NUMERIC_TOTAL ? RowCodec.nextForm(reader) : null;
                    if (form == null) {
                        addNumeric(accumulator, (BigDecimal) RowCodec.read(reader), 1);
                    } else {
                        addDigits(accumulator, RowCodec.readLong(reader), form.scale());
                    }
                }
                case MINIMUM, MAXIMUM ->
                    rows = Math.max(rows, valuesFor(accumulator).addFrom(reader));
            }
        }
        return rows;
    }
}
