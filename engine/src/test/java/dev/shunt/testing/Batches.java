package dev.shunt.testing;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Batches to and from plain rows. */
public final class Batches {
    public record Weighted(List<Object> row, long weight) {
        public static Weighted of(long weight, Object... row) {
            return new Weighted(Arrays.asList(row), weight);
        }
    }

    private Batches() {}

    public static WeightedBatch of(List<Weighted> rows) {
        if (rows.isEmpty()) {
            return WeightedBatch.EMPTY;
        }
        var columns = new Vector[rows.getFirst().row.size()];
        Arrays.setAll(
                columns,
                column -> Vectors.of(
                        rows.stream().map(each -> each.row.get(column)).toArray(), rows.size()));
        return new WeightedBatch(
                columns, rows.stream().mapToLong(Weighted::weight).toArray(), rows.size());
    }

    /** A column that was not read is NULL. */
    public static List<Weighted> rows(BatchCursor cursor) {
        var rows = new ArrayList<Weighted>();
        for (WeightedBatch batch : cursor.toList()) {
            IntStream.range(0, batch.size())
                    .forEach(row -> rows.add(new Weighted(
                            Arrays.stream(batch.columns())
                                    .map(column -> column == null ? null : column.get(row))
                                    .toList(),
                            batch.weights()[row])));
        }
        return rows;
    }

    /** Without the rows whose weights cancel. */
    public static Map<List<Object>, Long> sum(List<Weighted> rows) {
        var sum = new LinkedHashMap<List<Object>, Long>();
        rows.forEach(each -> sum.merge(each.row, each.weight, Long::sum));
        sum.values().removeIf(weight -> weight == 0);
        return sum;
    }

    public static List<Weighted> difference(List<Weighted> after, List<Weighted> before) {
        var both = new ArrayList<>(after);
        before.forEach(each -> both.add(new Weighted(each.row, -each.weight)));
        return sum(both).entrySet().stream()
                .map(entry -> new Weighted(entry.getKey(), entry.getValue()))
                .toList();
    }

    /** More columns than any test's rows have. */
    public static BitSet allColumns() {
        return BitSet.valueOf(new long[] {-1});
    }
}
