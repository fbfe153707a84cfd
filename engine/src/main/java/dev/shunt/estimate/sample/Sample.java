package dev.shunt.estimate.sample;

import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Store;
import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.value.LongValues;
import dev.shunt.value.RowCodec;
import dev.shunt.value.Supervision;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Some rows that stand for all those of a store, a source or a flow, of which there are {@code size}. */
public record Sample(List<Row> rows, double size) {
    public static final Sample EMPTY = new Sample(List.of());
    public static final Sample UNIT = new Sample(List.of(new Row(new Object[0], 1, 0)));

    private static final double UNTELLING_SHARE = 0.1;

    /**
     * @param weight how many rows it stands for
     * @param run the same for rows that were drawn together, and so are no evidence that a value is common
     */
    public record Row(Object[] values, double weight, int run) {
        Row scaled(double factor) {
            return new Row(values, weight * factor, run);
        }
    }

    public Sample(List<Row> rows) {
        this(rows, weightOf(rows));
    }

    /**
     * A row that was drawn before its store gained columns gets values for those. One of a table or of groups that was drawn for
     * several of its stored versions is kept once, with all their weight, or its values would seem to repeat.
     */
    public static Sample of(Store store, Store drawnFrom, List<SampledRows> runs) {
        Iterator<Object[]> decoded = drawnFrom instanceof Store.Ranking old
                        && store instanceof Store.Ranking next
                        && next.stack().isPresent()
                ? StandInResults.beyond(old, next, runs).iterator()
                : runs.stream()
                        .flatMap(run -> run.decoded().stream())
                        .map(row -> reshaped(row, drawnFrom, store))
                        .toList()
                        .iterator();
        boolean rowsDiffer = drawnFrom instanceof Store.Table || drawnFrom instanceof Store.Groups;
        var rows = new ArrayList<Row>();
        var places = new HashMap<ByteBuffer, Integer>();
        for (SampledRows run : runs) {
            int first = rows.size();
            for (byte[] row : run.encoded()) {
                Object[] values = decoded.next();
                Integer place = rowsDiffer ? places.putIfAbsent(ByteBuffer.wrap(row), rows.size()) : null;
                if (place != null) {
                    Row same = rows.get(place);
                    rows.set(place, new Row(same.values, same.weight + run.weight(), same.run));
                } else {
                    rows.add(new Row(
                            values,
                            run.weight(),
                            run.weight() == 1 || run.encoded().size() > Sampler.NEIGHBOURS ? rows.size() : first));
                }
            }
        }
        return new Sample(rows);
    }

    private static Object[] reshaped(Object[] row, Store from, Store to) {
        if (to instanceof Store.Table table) {
            Object[] slots = Arrays.copyOf(row, table.missingValues().size());
            for (int slot = row.length; slot < slots.length; slot++) {
                slots[slot] = table.missingValues().get(slot).value();
            }
            return slots;
        }
        if (!(from instanceof Store.Groups old && to instanceof Store.Groups groups)) {
            return row;
        }
        Object[] values =
                Arrays.copyOf(row, groups.keyWidth() + groups.accumulators().size());
        for (int index = 0; index < groups.accumulators().size(); index++) {
            Accumulator accumulator = groups.accumulators().get(index);
            int column = old.keyWidth() + old.accumulators().indexOf(accumulator);
            values[groups.keyWidth() + index] = column >= old.keyWidth()
                    ? row[column]
                    : switch (accumulator.kind()) {
                        case BIGINT_TOTAL -> 0L;
                        case NUMERIC_TOTAL -> BigDecimal.ZERO;
                        case MINIMUM, MAXIMUM, PERCENTILE -> null;
                    };
        }
        return values;
    }

    private static double weightOf(List<Row> rows) {
        double size = 0;
        for (Row row : rows) {
            size += row.weight;
        }
        return size;
    }

    /** Whether it holds every row. */
    public boolean isWhole() {
        return rows.stream().allMatch(row -> row.weight <= 1);
    }

    /** The mean size of a row when it is encoded. */
    public double rowBytes() {
        return rows.stream()
                .limit(32)
                .mapToInt(row -> RowCodec.encode(row.values).length)
                .average()
                .orElse(0);
    }

    /** A filter that no sampled row passes may still pass a few, so then half of one row is let through. */
    public Sample where(Expression filter) {
        if (filter.equals(Expression.TRUE)) {
            return this;
        }
        Evaluator test = Evaluator.lenient(filter);
        List<Row> passed = rows.stream()
                .filter(row -> {
                    Supervision.nextRow();
                    return test.test(row.values);
                })
                .toList();
        return passed.isEmpty() && !isWhole()
                ? new Sample(List.of(new Row(rows.getFirst().values, size() / rows.size() / 2, 0)))
                : new Sample(passed);
    }

    /**
     * Like {@link #where}, for rows whose one partner, in the columns from {@code width} on, was made up. A condition on both, such as that a
     * bid lies within its auction's time, may hold for nearly all real pairs and for hardly any of these. It is then taken to hold for half.
     */
    public Sample whereMadeUp(Expression filter, int width) {
        Sample apart = where(Expressions.and(Expressions.conjuncts(filter).stream()
                .filter(part -> Expressions.columns(part).length() <= width
                        || Expressions.columns(part).nextSetBit(0) >= width)
                .toList()));
        Sample passed = where(filter);
        return passed.size() < UNTELLING_SHARE * apart.size() ? apart.scaled(0.5) : passed;
    }

    public Sample select(List<Expression> columns) {
        Evaluator[] evaluators = columns.stream().map(Evaluator::lenient).toArray(Evaluator[]::new);
        return new Sample(rows.stream()
                .map(row -> new Row(project(evaluators, row.values), row.weight, row.run))
                .toList());
    }

    /** Counts the long values that are computed, and not those that are only passed on. */
    private static Object[] project(Evaluator[] evaluators, Object[] values) {
        Supervision.nextRow();
        var projected = new Object[evaluators.length];
        Arrays.setAll(projected, column -> evaluators[column].evaluate(values));
        for (Object value : projected) {
            long bytes = LongValues.bytesOf(value);
            if (bytes > 0 && Arrays.stream(values).noneMatch(given -> given == value)) {
                Supervision.hold(bytes);
            }
        }
        return projected;
    }

    /** The same rows, in their order, with other values. */
    public Sample with(List<Object[]> values) {
        return new Sample(IntStream.range(0, rows.size())
                .mapToObj(row -> new Row(values.get(row), rows.get(row).weight, rows.get(row).run))
                .toList());
    }

    /** The same rows, standing for so many in all. */
    public Sample resized(double size) {
        return rows.isEmpty() ? this : scaled(size / size());
    }

    public Sample scaled(double factor) {
        return factor > 0
                ? new Sample(rows.stream().map(row -> row.scaled(factor)).toList())
                : EMPTY;
    }

    /** The rows of both, thinned out so that samples do not grow on their way down a graph. */
    public Sample plus(Sample other) {
        int most = Math.max(1024, Math.max(rows.size(), other.rows.size()));
        var both = new Sample(Stream.concat(rows.stream(), other.rows.stream()).toList());
        return both.rows.size() <= most + most / 2 ? both : both.thinnedTo(both.rows.size() / 2);
    }

    /** At most so many of the rows, evenly spread, which stand for as many as all did. */
    Sample thinnedTo(int count) {
        if (rows.size() <= count) {
            return this;
        }
        List<Row> kept = IntStream.range(0, count)
                .mapToObj(index -> rows.get((int) ((long) index * rows.size() / count)))
                .toList();
        return new Sample(kept).resized(size());
    }
}
