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
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Takes <em>facts</em>, the rows that a {@link Source.LookedUp} starts from, through the lookups that some columns need, and through its
 * filter. Each conjunct of that is tested as soon as it can be, and the lookups that it waits for come first.
 */
final class LookupPlan {
    sealed interface Stage permits LookupSide, Conjuncts {}

    private record Conjuncts(BatchFilter filter) implements Stage {}

    final JoinSide facts;

    /** Only those that are needed. */
    final List<LookupSide> lookups = new ArrayList<>();

    private final List<Stage> stages = new ArrayList<>();
    private final int lookupCount;
    private final int width;
    private final int[] unwanted;

    LookupPlan(Source.LookedUp source, Function<StoreId, Store> stores, IntPredicate wanted) {
        lookupCount = source.lookups().size();
        width = source.sides().stream().mapToInt(side -> side.columns().size()).sum();
        var needed = new BitSet();
        IntStream.range(0, width).filter(wanted).forEach(needed::set);
        needed.or(Expressions.columns(source.filter()));
        int end = width;
        for (int number = lookupCount - 1; number >= 0; number--) {
            Source.Lookup lookup = source.lookups().get(number);
            int offset = end - lookup.side().columns().size();
            if (!needed.get(offset, end).isEmpty()) {
                lookups.addFirst(new LookupSide(source, number, offset, needed.get(offset, end), stores));
                lookup.key().forEach(part -> needed.or(Expressions.columns(part)));
            }
            end = offset;
        }
        Store store = stores.apply(source.rows().store());
        facts = new JoinSide(source.rows(), store, store.keyColumns().size(), needed.get(0, end));
        unwanted = needed.stream().filter(wanted.negate()).toArray();
        schedule(source.filter());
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
            stages.add(new Conjuncts(BatchFilter.of(Expressions.and(ready), new VectorCompiler())));
            waiting.removeAll(ready);
        }
        stages.addAll(
                lookups.stream().filter(lookup -> !stages.contains(lookup)).toList());
    }

    /** The lookups that an expression reads, or their keys do, and that have no stage yet. */
    private List<LookupSide> awaitedBy(Expression expression) {
        var read = new BitSet();
        read.or(Expressions.columns(expression));
        var awaited = new ArrayList<LookupSide>();
        for (LookupSide lookup : lookups.reversed()) {
            if (read.length() > lookup.offset && !stages.contains(lookup)) {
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
            var rows = new WeightedBatch(started.columns().clone(), started.weights(), started.size());
            var keys = new AskedKeys[lookupCount];
            for (Stage stage : stages) {
                switch (stage) {
                    case LookupSide lookup -> {
                        if (keys[lookup.firstWithSameKey] == null) {
                            keys[lookup.firstWithSameKey] = new AskedKeys(lookup.keyOf(rows.asBatch()), rows);
                        }
                        finder.find(lookup, keys[lookup.firstWithSameKey], work).gather(lookup, rows);
                    }
                    case Conjuncts(BatchFilter filter) -> {
                        Batch passed = filter.apply(rows.asBatch());
                        work.countSteps(rows.size() - passed.size());
                        if (passed.size() == 0) {
                            return WeightedBatch.EMPTY;
                        }
                        if (passed.size() < rows.size()) {
                            rows = rows.select(passed.sourceRows(), passed.size());
                            Arrays.fill(keys, null);
                        }
                    }
                }
            }
            for (int column : unwanted) {
                rows.columns()[column] = null;
            }
            return rows;
        });
    }
}
