package dev.shunt.estimate.sample;

import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreInput;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Sampled groups, made from samples of what their inputs give. */
public final class GroupSample {
    private final Store.Groups store;
    private final List<Integer> ids;
    private final List<Sample.Row> fed = new ArrayList<>();

    public GroupSample(Store.Groups store) {
        this.store = store;
        ids = store.accumulators().stream().map(Accumulator::id).toList();
    }

    public void add(StoreInput input, Sample rows) {
        int keyWidth = store.keyWidth();
        int[] positions = input.accumulators().stream().mapToInt(ids::indexOf).toArray();
        for (Sample.Row row : rows.rows()) {
            var values = new Object[keyWidth + ids.size()];
            System.arraycopy(row.values(), 0, values, 0, keyWidth);
            for (int index = 0; index < positions.length; index++) {
                values[keyWidth + positions[index]] = row.values()[keyWidth + index];
            }
            fed.add(new Sample.Row(values, row.weight(), row.run()));
        }
    }

    public Sample groups() {
        // Inputs of one source give the same runs again, which must not make their keys look common.
        fed.sort(Comparator.comparingInt(Sample.Row::run));
        var counts = new KeyCounts(new Sample(fed), store.keyColumns());
        ToDoubleFunction<KeyCounts.Bucket> keys = counts.keysOfBucket();
        return new Sample(counts.buckets().values().stream()
                .map(bucket -> group(bucket.rows, keys.applyAsDouble(bucket)))
                .toList());
    }

    /** Groups that are there already, in which each new accumulator has one of the values that it is fed. */
    public Sample addedTo(Sample held, Store.Groups live) {
        List<Object[]> values =
                held.rows().stream().map(row -> row.values().clone()).toList();
        for (int index = 0; index < ids.size(); index++) {
            int column = store.keyWidth() + index;
            List<Sample.Row> given =
                    fed.stream().filter(row -> row.values()[column] != null).toList();
            if (!live.accumulators().contains(store.accumulators().get(index)) && !given.isEmpty()) {
                for (int row = 0; row < values.size(); row++) {
                    Sample.Row one = given.get(row % given.size());
                    values.get(row)[column] = valueOf(index, List.of(one), one.weight());
                }
            }
        }
        return held.with(values);
    }

    private Sample.Row group(List<Sample.Row> rows, double groups) {
        Object[] values = rows.getFirst().values().clone();
        for (int index = 0; index < ids.size(); index++) {
            values[store.keyWidth() + index] = valueOf(index, rows, groups);
        }
        return new Sample.Row(values, groups, rows.getFirst().run());
    }

    private Object valueOf(int accumulator, List<Sample.Row> rows, double groups) {
        int column = store.keyWidth() + accumulator;
        return switch (store.accumulators().get(accumulator).kind()) {
            case BIGINT_TOTAL -> Math.round(total(rows, column) / groups);
            case NUMERIC_TOTAL -> BigDecimal.valueOf(Math.round(100 * total(rows, column) / groups), 2);
            case MINIMUM, MAXIMUM, PERCENTILE -> anyValue(rows, column);
        };
    }

    private static double total(List<Sample.Row> rows, int column) {
        double total = 0;
        for (Sample.Row row : rows) {
            total += row.values()[column] instanceof Number number ? number.doubleValue() * row.weight() : 0;
        }
        return total;
    }

    private static Object anyValue(List<Sample.Row> rows, int column) {
        for (Sample.Row row : rows) {
            if (row.values()[column] != null) {
                return row.values()[column];
            }
        }
        return null;
    }
}
