package dev.shunt.trace;

import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.RowOrder;
import dev.shunt.testing.Batches;
import dev.shunt.testing.Batches.Weighted;
import dev.shunt.value.KeyCodec;
import dev.shunt.work.WorkContext;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/** A trace whose key is two columns of four, beside all the rows that it was ever given. */
public record RandomTrace(Trace trace, List<Weighted> given) {
    public static RandomTrace empty(Random random) {
        RowOrder byKey = RowOrder.byKey(2);
        BatchShape shape = switch (random.nextInt(3)) {
            case 0 -> new BatchShape(byKey.thenByRow(4), 4, 1, new Combine.AddWeights());
            case 1 -> new BatchShape(byKey, 4, 1, new Combine.AddTotals(2));
            default -> new BatchShape(byKey, 4, 1, new Combine.KeepLatest());
        };
        return new RandomTrace(Trace.empty(shape), List.of());
    }

    /** The values are so few that rows often meet and cancel. */
    public RandomTrace withMoreRows(Random random, WorkContext work) {
        List<Weighted> rows =
                Stream.generate(() -> row(random)).limit(random.nextInt(30)).toList();
        return new RandomTrace(
                trace.insert(Batches.of(rows), work),
                Stream.concat(given.stream(), rows.stream()).toList());
    }

    public RandomTrace with(Trace same) {
        return new RandomTrace(same, given);
    }

    private Weighted row(Random random) {
        Long first = random.nextInt(10) == 0 ? null : random.nextLong(-2, 8);
        String second = random.nextInt(10) == 0 ? null : "k".repeat(random.nextInt(3));
        long sign = random.nextInt(3) == 0 ? -1 : 1;
        BigDecimal amount = BigDecimal.valueOf(random.nextLong(-1, 2) * 50, 1 + random.nextInt(2));
        // A total that passes a long's range, and comes back.
        long large = random.nextLong(-1, 2) * (Long.MAX_VALUE / 2);
        return switch (trace.shape().combine()) {
            case Combine.AddWeights _ ->
                Weighted.of(sign * random.nextLong(1, 3), first, second, random.nextBoolean() ? null : 1L, amount);
            case Combine.AddTotals _ -> Weighted.of(1, first, second, large, amount);
            case Combine.KeepLatest _ -> Weighted.of(sign, first, second, random.nextLong(), amount);
        };
    }

    /** What it must hold, worked out with no batch. */
    public Map<List<Object>, Long> expected() {
        if (trace.shape().combine() instanceof Combine.AddWeights) {
            return Batches.sum(given);
        }
        var byKey = new LinkedHashMap<List<Object>, Weighted>();
        for (Weighted each : given) {
            byKey.merge(
                    each.row().subList(0, 2),
                    each,
                    (old, next) -> trace.shape().totals() == 0 ? next : addTotals(old.row(), next.row()));
        }
        List<Weighted> rows = new ArrayList<>(byKey.values());
        rows.removeIf(each -> each.weight() < 0
                || (trace.shape().totals() > 0
                        && exact(each.row().get(2)).signum() == 0
                        && exact(each.row().get(3)).signum() == 0));
        return comparable(rows);
    }

    /** Only the value of a total counts, and not its scale. */
    public Map<List<Object>, Long> comparable(List<Weighted> rows) {
        return Batches.sum(rows.stream()
                .map(each -> trace.shape().totals() == 0
                        ? each
                        : new Weighted(
                                addTotals(each.row(), Arrays.asList(null, null, 0L, 0L))
                                        .row(),
                                each.weight()))
                .toList());
    }

    private static Weighted addTotals(List<Object> one, List<Object> other) {
        return Weighted.of(
                1,
                one.get(0),
                one.get(1),
                KeyCodec.canonical(exact(one.get(2)).add(exact(other.get(2)))),
                KeyCodec.canonical(exact(one.get(3)).add(exact(other.get(3)))));
    }

    private static BigDecimal exact(Object total) {
        return new BigDecimal(total.toString());
    }
}
