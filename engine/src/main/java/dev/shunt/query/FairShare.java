package dev.shunt.query;

import dev.shunt.algebra.RankKind;
import dev.shunt.algebra.Relation;
import dev.shunt.database.ShardWork;
import dev.shunt.query.operator.Cursors;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.query.operator.Sorter;
import dev.shunt.query.scan.ScanOrder;
import dev.shunt.value.ChainedCursor;
import dev.shunt.value.RowCursor;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Supplier;

/**
 * Finds the first rows of an order by asking each shard for only a few more than its share. For the newest 50 on 160 shards,
 * that is 6 rows of each in place of 50.
 *
 * <p>Safety: each shard numbers its rows. If no shard's last row is among the first of all, then none that it held back comes before those.
 */
record FairShare(ShardWork work, long share, Relation.Sort finish) {
    /** So many standard deviations, and so many rows. A shard has more about once in 100,000 times. */
    private static final int MARGIN = 4;

    /** Empty if it would save little. */
    static Optional<FairShare> of(Fragment input, ScanOrder.Served served, Relation.Sort finish) {
        long end = OperatorBuilder.endOf(finish);
        double mean = (double) end / input.read().evenSpread();
        long share = (long) (mean + MARGIN * Math.sqrt(mean)) + MARGIN;
        if (3 * share > 2 * end) {
            return Optional.empty();
        }
        var numbered = new Relation.Rank(
                new Relation.Sort(input.steps(), finish.order(), 0, OptionalLong.of(share)),
                RankKind.ROW_NUMBER,
                List.of(),
                finish.order());
        return Optional.of(new FairShare(new ShardWork(numbered, served.direction(), served.keys()), share, finish));
    }

    /** The rows of {@link #finish}, from the results of {@link #work}, or else from {@code otherwise}. It reads none until it is asked. */
    RowCursor rows(RowCursor numbered, Supplier<RowCursor> otherwise, MemoryAllowance memory) {
        return new ChainedCursor<>(List.of(numbered), rows -> {
            long end = OperatorBuilder.endOf(finish);
            int width = finish.types().size();
            var sorted = new Sorter(rows, finish.order(), end, memory);
            var deepest = new LongAccumulator(Math::max, 0);
            RowCursor first = Cursors.held(
                    Cursors.of(
                            () -> {
                                Object[] row = sorted.next();
                                if (row == null) {
                                    return null;
                                }
                                deepest.accumulate((Long) row[width]);
                                return Arrays.copyOf(row, width);
                            },
                            List.of(sorted)),
                    memory);
            if (deepest.get() < share) {
                return Cursors.slice(first, finish.offset(), end);
            }
            first.close();
            return otherwise.get();
        });
    }
}
