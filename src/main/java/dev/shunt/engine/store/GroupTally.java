package dev.shunt.engine.store;

import dev.shunt.dataflow.Accumulator.Kind;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.RowCodec;
import java.math.BigDecimal;

/** What some rows add to each accumulator of one group. */
final class GroupTally extends Tally {
    private final Kind[] kinds;
    private final long[] integers;

    /** {@link ValueCounts} for an extreme, and for a total the BigDecimal that a long cannot hold; null if none. */
    private Object[] others;

    /** Nothing was added outside these positions. A fill mostly feeds only the last few of many accumulators. */
    private int first = Integer.MAX_VALUE;

    private int last = -1;

    GroupTally(byte[] key, Kind[] kinds) {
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
                addNumeric(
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
        boolean isExact = Math.multiplyHigh(value, copies) == added >> (Long.SIZE - 1);
        if (isExact && canAdd(integers[accumulator], added)) {
            integers[accumulator] += added;
        } else {
            addNumeric(accumulator, BigDecimal.valueOf(value), copies);
        }
    }

    private static boolean canAdd(long first, long second) {
        long sum = first + second;
        return ((first ^ sum) & (second ^ sum)) >= 0;
    }

    /** An integer total with this tally added. Both it and the result are Longs if they fit, and else BigDecimals. */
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

    long integer(int accumulator) {
        return integers[accumulator];
    }

    BigDecimal numeric(int accumulator) {
        return others == null ? null : (BigDecimal) others[accumulator];
    }

    ValueCounts values(int accumulator) {
        return others == null ? null : (ValueCounts) others[accumulator];
    }

    boolean touches(int accumulator) {
        return switch (kinds[accumulator]) {
            case BIGINT_TOTAL, NUMERIC_TOTAL -> integers[accumulator] != 0 || hasNumeric(accumulator);
            case MINIMUM, MAXIMUM ->
                values(accumulator) != null && !values(accumulator).isEmpty();
        };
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
                writer.writeVarLong(2L * accumulator + 1);
                writer.writeSignedVarLong(integers[accumulator]);
            }
            if (others != null && others[accumulator] != null && touches(accumulator)) {
                writer.writeVarLong(2L * accumulator + 2);
                switch (kinds[accumulator]) {
                    case BIGINT_TOTAL, NUMERIC_TOTAL -> RowCodec.write(writer, numeric(accumulator));
                    case MINIMUM, MAXIMUM -> values(accumulator).writeTo(writer);
                }
            }
        }
        writer.writeVarLong(0);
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
                case BIGINT_TOTAL, NUMERIC_TOTAL -> addNumeric(accumulator, (BigDecimal) RowCodec.read(reader), 1);
                case MINIMUM, MAXIMUM ->
                    rows = Math.max(rows, valuesFor(accumulator).addFrom(reader));
            }
        }
        return rows;
    }
}
