package dev.shunt.operator.join;

import static dev.shunt.operator.join.JoinRig.columns;

import dev.shunt.algebra.JoinKind;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.Sizes;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.operator.Operators;
import dev.shunt.operator.SourceOperator;
import dev.shunt.operator.StoreRows;
import dev.shunt.operator.index.IndexOperator;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.testing.Batches;
import dev.shunt.trace.Space;
import dev.shunt.trace.Trace;
import dev.shunt.value.LongForm;
import dev.shunt.value.vector.Vector;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Times the join operators on one shard and one thread, each beside the bare reads that it cannot do without. Each store is one packed run
 * in a file in memory. The facts are (id, order, tariff, amount), and both ids and orders have gaps, as on one shard of 30.
 */
public final class JoinBenchmark {
    private static final int FACTS = Integer.getInteger("rows", 1_000_000);
    private static final int GAP = 30;
    private static final int TARIFFS = 30;
    private static final long HOME = 3;
    private static final List<PositionRange> ALL = List.of(PositionRange.ALL);

    private final WorkContext work = WorkContext.ofNode(4L << 30, Sizes.STANDARD);
    private final MemoryState state = new MemoryState();
    private final Map<StoreId, Store> stores = new HashMap<>();
    private final Map<StoreId, StoreRows> rows = new HashMap<>();
    private final SplittableRandom random = new SplittableRandom(1);

    private final StoreId facts = store(1, true, FACTS, JoinBenchmark::fact);
    private final StoreId sums = store(1, true, FACTS, id -> new long[] {id * GAP, id % 1000});
    private final StoreId lines = store(1, false, FACTS, id -> new long[] {id / 4 * 4 * GAP, id, id % 777});
    private final StoreId tariffs = store(2, false, TARIFFS, id -> new long[] {HOME, id, id * 7});
    private final StoreId orders = store(2, false, FACTS, id -> new long[] {HOME, id * GAP, id % 5000});
    private final StoreId byOrder = store(2, false, FACTS, id -> new long[] {HOME, fact(id)[1], id * GAP, 0});
    private final StoreId byTariff = store(2, false, TARIFFS, id -> new long[] {HOME, id, 0, 1});

    private JoinBenchmark() {}

    public static void main(String[] arguments) {
        new JoinBenchmark().run();
    }

    private static long[] fact(long id) {
        return new long[] {id * GAP, id * 7_368_787 % FACTS * GAP, id * 31 / 7 % TARIFFS, id % 10_000};
    }

    private void run() {
        Source.Lookup beside = new Source.Lookup(side(sums, 1), columns(0), Optional.empty());
        Source.Lookup order = new Source.Lookup(side(orders, 2), columns(1), Optional.of(byOrder));
        Source.Lookup tariff = new Source.Lookup(side(tariffs, 2), columns(2), Optional.of(byTariff));
        SourceOperator toOne = join(JoinKind.LEFT, side(facts, 0, 1, 2, 3), side(sums, 1));
        SourceOperator toMany = join(JoinKind.LEFT, side(facts, 0, 1, 2, 3), side(lines, 2));
        SourceOperator semi = join(JoinKind.SEMI, side(facts, 0, 1, 2, 3), side(lines));
        SourceOperator star = lookUp(beside, order, tariff);

        scan("the facts alone", _ -> rows.get(facts));
        scan("the other side alone", _ -> rows.get(sums));
        scan("left join, one to one", toOne::rows);
        scan("left join, one to many", toMany::rows);
        scan("semi join", semi::rows);
        scan("lookup beside the facts", lookUp(beside)::rows);
        scan("lookup in a copy of 30 rows", lookUp(tariff)::rows);
        for (long memory : new long[] {1 << 30, 0}) {
            SourceOperator large = lookUp(order);
            time("scan: lookup in a large copy, " + (memory == 0 ? "too large to load" : "with loading it"), () -> {
                try (WorkContext shared = work.child("copies", memory)) {
                    JoinRig.count(large.rows(rows::get, shared).read(ALL, Batches.allColumns(), work));
                }
                return FACTS;
            });
        }
        for (int size : new int[] {5, 50, 500}) {
            List<WeightedBatch> ofFacts = updates(size, FACTS, JoinBenchmark::fact);
            time(size + " updates: one bare lookup", () -> {
                for (WeightedBatch batch : ofFacts) {
                    JoinRig.count(
                            rows.get(sums).lookup(Keys.ofSorted(RowOrder.byKey(1), 1, batch), JoinRig.set(1), work));
                }
                return (long) size * ofFacts.size();
            });
            epochs("left join, one to one", toOne, facts, ofFacts);
            epochs("semi join", semi, facts, ofFacts);
            epochs("lookup beside the facts", lookUp(beside), facts, ofFacts);
            epochs("three lookups", star, facts, ofFacts);
            epochs("three lookups, by the side beside", star, sums, updates(size, FACTS, id ->
                    new long[] {id * GAP, id % 1000}));
            epochs("three lookups, by a copy", star, orders, updates(size, FACTS, id ->
                    new long[] {HOME, id * GAP, 0}));
        }
        epochs(
                "three lookups, by a marked key",
                star,
                tariffs,
                updates(1, TARIFFS, id -> new long[] {HOME, id, 0}).subList(0, 3));
    }

    private static Source.Side side(StoreId store, int... picked) {
        return new Source.Side(store, Expression.TRUE, columns(picked));
    }

    private SourceOperator join(JoinKind kind, Source.Side left, Source.Side right) {
        return Operators.of(new Source.Joined(kind, 1, left, right, Expression.TRUE), stores::get);
    }

    private SourceOperator lookUp(Source.Lookup... lookups) {
        return Operators.of(
                new Source.LookedUp(side(facts, 0, 1, 2, 3), List.of(lookups), Expression.TRUE), stores::get);
    }

    private StoreId store(int keyWidth, boolean unique, int size, LongFunction<long[]> row) {
        var id = new StoreId(stores.size() + 1);
        stores.put(
                id,
                unique
                        ? new Store.Table(id, List.of(0), List.of())
                        : new Store.Index(id, keyWidth, 1, OptionalInt.of(256), List.of(), Optional.empty()));
        int width = row.apply(0).length;
        var shape =
                new BatchShape(RowOrder.byKey(keyWidth).thenByRow(width), width, 1, new Combine.AddWeights(), keyWidth);
        state.put(Space.of(id), Map.of("rows", Trace.empty(shape).insert(batch(size, row), work)));
        state.seal().close();
        state.checkpoint();
        state.seal().close();
        rows.put(
                id,
                new IndexOperator(new Store.Index(id, keyWidth, 1, List.of(), Optional.empty()))
                        .rows(state.traces(Space.of(id))));
        return id;
    }

    private static WeightedBatch batch(int size, LongFunction<long[]> row) {
        var values = new long[row.apply(0).length][size];
        for (int index = 0; index < size; index++) {
            long[] each = row.apply(index);
            for (int column = 0; column < each.length; column++) {
                values[column][index] = each[column];
            }
        }
        var weights = new long[size];
        Arrays.fill(weights, 1);
        return new WeightedBatch(
                Stream.of(values)
                        .map(each -> new Vector.Longs(LongForm.INTEGER, each, null))
                        .toArray(Vector[]::new),
                weights,
                size);
    }

    /** Epochs that each change the last column of so many rows. */
    private List<WeightedBatch> updates(int size, int among, LongFunction<long[]> row) {
        return Stream.generate(() -> {
                    int[] ids = random.ints(0, among)
                            .distinct()
                            .limit(size)
                            .sorted()
                            .toArray();
                    WeightedBatch both = batch(2 * size, index -> {
                        long[] values = row.apply(ids[(int) index / 2]);
                        values[values.length - 1] += index % 2;
                        return values;
                    });
                    Arrays.setAll(both.weights(), index -> index % 2 == 0 ? -1 : 1);
                    return both;
                })
                .limit(50_000 / size)
                .toList();
    }

    private void scan(String name, Function<Function<StoreId, StoreRows>, StoreRows> source) {
        time("scan: " + name, () -> {
            JoinRig.count(source.apply(rows::get).read(ALL, Batches.allColumns(), work));
            return FACTS;
        });
    }

    private void epochs(String name, SourceOperator source, StoreId changed, List<WeightedBatch> epochs) {
        int size = epochs.getFirst().size() / 2;
        var transitions = new HashMap<StoreId, SourceOperator.Transition>();
        rows.forEach((id, same) -> transitions.put(id, new SourceOperator.Transition(same, StoreRows.NONE, same)));
        time(size + " updates: " + name, () -> {
            for (WeightedBatch batch : epochs) {
                StoreRows same = rows.get(changed);
                transitions.put(changed, new SourceOperator.Transition(same, (_, _, _) -> Stages.only(batch), same));
                JoinRig.count(source.changes(transitions::get, work));
            }
            return (long) size * epochs.size();
        });
    }

    /** Prints the median of the rounds in the second half of the time. A round returns how many rows it has done. */
    private static void time(String name, LongSupplier round) {
        if (!name.matches(System.getProperty("only", ".*"))) {
            return;
        }
        var nanos = new ArrayList<Double>();
        for (long end = System.nanoTime() + Long.getLong("millis", 1_500) * 1_000_000; System.nanoTime() < end; ) {
            long start = System.nanoTime();
            long done = round.getAsLong();
            nanos.add((System.nanoTime() - start) / (double) done);
        }
        List<Double> warm = nanos.stream().skip(nanos.size() / 2).sorted().toList();
        System.out.printf(Locale.ROOT, "%-60s %,12.1f ns a row%n", name, warm.get(warm.size() / 2));
    }
}
