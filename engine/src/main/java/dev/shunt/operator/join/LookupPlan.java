package dev.shunt.operator.join;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.vector.VectorCompiler;
import dev.shunt.operator.BatchFilter;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Takes <em>facts</em>, the rows that a {@link Source.LookedUp} starts from, through the lookups that some columns need, and through its
 * filter. Each conjunct of that is tested as soon as it can be, and the lookups that it waits for come first.
 */
final class LookupPlan {
    sealed interface Stage permits LookupSide, Conjuncts {}

    /**
     * @param mustFind those whose conjunct asks only for a row, and is not in the filter
     * @param reads the lookups without which it cannot be tested
     */
    private record Conjuncts(List<LookupSide> mustFind, BatchFilter filter, List<LookupSide> reads) implements Stage {}

    /** A filter that lets through no more than one in so many facts is worth testing twice. */
    private static final int SELECTIVE_SHARE = 4;

    final JoinSide facts;

    /** Only those that are needed. */
    final List<LookupSide> lookups = new ArrayList<>();

    /** Those without a row from which no fact passes the filter. */
    final List<LookupSide> required;

    private final List<Stage> stages = new ArrayList<>();
    private final int lookupCount;
    private final int width;
    private final int[] given;

    /** For each of the source's columns the lookup that it comes from, or null. */
    private final LookupSide[] lookupOfColumn;

    /** The last filter that proved to be selective, or null. It changes no result. */
    private volatile Conjuncts selective;

    LookupPlan(Source.LookedUp source, Function<StoreId, Store> stores, IntPredicate wanted) {
        lookupCount = source.lookups().size();
        width = source.sides().stream().mapToInt(side -> side.columns().size()).sum();
        var needed = new BitSet();
        given = IntStream.range(0, width).filter(wanted).toArray();
        lookupOfColumn = new LookupSide[width];
        Arrays.stream(given).forEach(needed::set);
        needed.or(Expressions.columns(source.filter()));
        int end = width;
        for (int number = lookupCount - 1; number >= 0; number--) {
            Source.Lookup lookup = source.lookups().get(number);
            int offset = end - lookup.side().columns().size();
            if (!needed.get(offset, end).isEmpty()) {
                lookups.addFirst(new LookupSide(source, number, offset, needed.get(offset, end), stores));
                Arrays.fill(lookupOfColumn, offset, end, lookups.getFirst());
                lookup.key().forEach(part -> needed.or(Expressions.columns(part)));
            }
            end = offset;
        }
        Store store = stores.apply(source.rows().store());
        facts = new JoinSide(source.rows(), store, store.keyColumns().size(), needed.get(0, end));

        schedule(source.filter());
        required = Expressions.conjuncts(source.filter()).stream()
                .flatMap(conjunct -> conjunct instanceof Expression.Column column
                        ? Stream.ofNullable(lookupOfColumn[column.index()])
                        : Stream.empty())
                .distinct()
                .toList();
    }

    private void schedule(Expression filter) {
        var waiting = new ArrayList<>(Expressions.conjuncts(filter));
        waiting.removeIf(Expression.TRUE::equals);
        while (!waiting.isEmpty()) {
            stages.addAll(waiting.stream()
                    .map(this::awaitedBy)
                    .min(Comparator.comparingInt(List::size))
                    .orElseThrow());
            List<Expression> ready = waiting.stream()
                    .filter(conjunct -> awaitedBy(conjunct).isEmpty())
                    .toList();
            Expression others = Expressions.and(
                    ready.stream().filter(each -> testedForARow(each).isEmpty()).toList());
            stages.add(new Conjuncts(
                    ready.stream().flatMap(each -> testedForARow(each).stream()).toList(),
                    BatchFilter.of(others, new VectorCompiler()),
                    readBy(Expressions.and(ready), List.of())));
            waiting.removeAll(ready);
        }
        stages.addAll(
                lookups.stream().filter(lookup -> !stages.contains(lookup)).toList());
    }

    private Optional<LookupSide> testedForARow(Expression conjunct) {
        return conjunct instanceof Expression.Column column
                ? Optional.ofNullable(lookupOfColumn[column.index()])
                        .filter(lookup -> lookup.tellsOfARow(column.index()))
                : Optional.empty();
    }

    private List<LookupSide> awaitedBy(Expression expression) {
        return readBy(expression, stages);
    }

    /** The lookups that an expression reads, or their keys do, other than some that are done. */
    private List<LookupSide> readBy(Expression expression, List<Stage> done) {
        var read = new BitSet();
        read.or(Expressions.columns(expression));
        var awaited = new ArrayList<LookupSide>();
        for (LookupSide lookup : lookups.reversed()) {
            if (read.length() > lookup.offset && !done.contains(lookup)) {
                awaited.addFirst(lookup);
                lookup.source.key().forEach(part -> read.or(Expressions.columns(part)));
            }
            read.clear(lookup.offset, width);
        }
        return awaited;
    }

    /** Rows of {@link #facts} as {@link #complete} takes them: the source's columns, and then the first so many of their key. */
    WeightedBatch start(WeightedBatch rows, int keyWidth) {
        Vector[] own = rows.columns();
        var columns = new Vector[width + keyWidth];
        System.arraycopy(own, facts.keyWidth, columns, 0, own.length - facts.keyWidth);
        System.arraycopy(own, 0, columns, width, keyWidth);
        return new WeightedBatch(columns, rows.weights(), rows.size());
    }

    /** The rows that pass the filter, in their order, with only the wanted columns, and any that follow the source's. */
    WeightedBatch complete(WeightedBatch started, RowFinder finder, WorkContext work) {
        return work.evaluate(() -> {
            var rows = new Completion(started);
            return pass(rows, stages, finder, work) ? rows.result(started.columns().length) : WeightedBatch.EMPTY;
        });
    }

    /** Drops most of the rows that {@link #complete} would, if one filter has dropped most so far. The others stay as they were started. */
    WeightedBatch screen(WeightedBatch started, RowFinder finder, WorkContext work) {
        Conjuncts first = selective;
        if (first == null) {
            return started;
        }
        return work.evaluate(() -> {
            var rows = new Completion(started);
            var some = new ArrayList<Stage>(first.reads);
            some.add(first);
            if (!pass(rows, some, finder, work)) {
                return WeightedBatch.EMPTY;
            }
            if (2 * rows.weights.size() > started.size()) {
                selective = null;
            }
            return rows.asStarted(started);
        });
    }

    boolean screens() {
        return selective != null;
    }

    /** Returns whether any row is left. */
    private boolean pass(Completion rows, List<Stage> some, RowFinder finder, WorkContext work) {
        for (Stage stage : some) {
            switch (stage) {
                case LookupSide lookup -> rows.found[lookup.number] = finder.find(lookup, rows.keysOf(lookup), work);
                case Conjuncts conjuncts -> {
                    int before = rows.batch.size();
                    Batch passed = conjuncts.filter.apply(rows.havingRows(conjuncts.mustFind));
                    work.countSteps(before - passed.size());
                    if (selective == null
                            && 2 * before > work.sizes().usualRows()
                            && SELECTIVE_SHARE * passed.size() <= before) {
                        selective = conjuncts;
                    }
                    if (passed.size() == 0) {
                        return false;
                    }
                    rows.keep(passed.sourceRows(), passed.size());
                }
            }
        }
        return true;
    }

    /** Some facts on their way through the stages. A filter narrows only each side's list of rows, and copies no column. */
    private final class Completion {
        private final FoundRows[] found = new FoundRows[lookupCount];
        private final AskedKeys[] keys = new AskedKeys[lookupCount];
        private FoundRows own;
        private WeightedBatch weights;
        private Batch batch;

        Completion(WeightedBatch started) {
            own = new FoundRows(started, null);
            weights = new WeightedBatch(new Vector[0], started.weights(), started.size());
            batch = Batch.of(started.size(), this::gather);
        }

        private Vector gather(int column) {
            LookupSide lookup = column < width ? lookupOfColumn[column] : null;
            return lookup == null
                    ? own.column(column, weights.size())
                    : lookup.column(column, found[lookup.number], batch);
        }

        Batch havingRows(List<LookupSide> lookups) {
            Batch left = batch;
            for (LookupSide lookup : lookups) {
                left = found[lookup.number].havingRows(left);
            }
            return left;
        }

        AskedKeys keysOf(LookupSide lookup) {
            if (keys[lookup.firstWithSameKey] == null) {
                keys[lookup.firstWithSameKey] = new AskedKeys(lookup.keyOf(batch), weights);
            }
            return keys[lookup.firstWithSameKey];
        }

        void keep(int[] rows, int count) {
            if (count < weights.size()) {
                own = own.select(rows, count);
                Arrays.setAll(found, number -> found[number] == null ? null : found[number].select(rows, count));
                Arrays.fill(keys, null);
                weights = weights.select(rows, count);
                batch = Batch.of(count, this::gather);
            }
        }

        WeightedBatch asStarted(WeightedBatch started) {
            var columns = new Vector[started.columns().length];
            Arrays.setAll(columns, column -> started.columns()[column] == null ? null : batch.column(column));
            return new WeightedBatch(columns, weights.weights(), weights.size());
        }

        WeightedBatch result(int widthWithKey) {
            var columns = new Vector[widthWithKey];
            for (int column : given) {
                columns[column] = batch.column(column);
            }
            for (int column = width; column < widthWithKey; column++) {
                columns[column] = batch.column(column);
            }
            return new WeightedBatch(columns, weights.weights(), weights.size());
        }
    }
}
