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

    /** A BigDecimal for a numeric total and {@link ValueCounts} for an extreme; null until there is one. */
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
            case BIGINT_TOTAL -> integers[accumulator] += (Long) value * copies;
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
            case BIGINT_TOTAL -> integers[accumulator] != 0;
            case NUMERIC_TOTAL ->
                numeric(accumulator) != null && numeric(accumulator).signum() != 0;
            case MINIMUM, MAXIMUM ->
                values(accumulator) != null && !values(accumulator).isEmpty();
        };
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

    /** Each touched accumulator's position plus one and its amount, then a zero. */
    @Override
    public void writeTo(ByteWriter writer) {
        for (int accumulator = first; accumulator <= last; accumulator++) {
            if (touches(accumulator)) {
                writer.writeVarLong(accumulator + 1L);
                switch (kinds[accumulator]) {
                    case BIGINT_TOTAL -> writer.writeSignedVarLong(integers[accumulator]);
                    case NUMERIC_TOTAL -> RowCodec.write(writer, numeric(accumulator));
                    case MINIMUM, MAXIMUM -> values(accumulator).writeTo(writer);
                }
            }
        }
        writer.writeVarLong(0);
    }

    @Override
    public int addFrom(ByteReader reader) {
        int rows = 1;
        for (int accumulator = reader.readVarInt() - 1; accumulator >= 0; accumulator = reader.readVarInt() - 1) {
            include(accumulator);
            switch (kinds[accumulator]) {
                case BIGINT_TOTAL -> integers[accumulator] += reader.readSignedVarLong();
                case NUMERIC_TOTAL -> addNumeric(accumulator, (BigDecimal) RowCodec.read(reader), 1);
                case MINIMUM, MAXIMUM ->
                    rows = Math.max(rows, valuesFor(accumulator).addFrom(reader));
            }
        }
        return rows;
    }
}
