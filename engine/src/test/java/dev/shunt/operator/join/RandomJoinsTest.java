package dev.shunt.operator.join;

import static dev.shunt.operator.join.JoinRig.column;
import static dev.shunt.operator.join.JoinRig.columns;
import static dev.shunt.operator.join.JoinRig.constant;
import static dev.shunt.operator.join.JoinRig.less;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.JoinKind;
import dev.shunt.batch.PositionRange;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.operator.SourceOperator;
import dev.shunt.operator.StoreRows;
import dev.shunt.operator.join.JoinRig.Contents;
import dev.shunt.testing.Batches;
import dev.shunt.testing.Batches.Weighted;
import dev.shunt.testing.RandomSizes;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCodec;
import dev.shunt.value.Type;
import dev.shunt.work.WorkContext;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Holds both operators to nested loops, at tiny sizes, over stores that all change at once. Indexes have several rows for a key, and
 * referrers mark keys at random. {@code -Dengine.seeds=N} runs more seeds.
 */
class RandomJoinsTest {
    private static final int EPOCHS = 8;
    private static final long HOME = 70;

    /** Two columns of keys, and two small numbers. */
    private static final int WIDTH = 4;

    private Random random;
    private JoinRig rig;
    private int keyCount;
    private int keyType;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("engine.seeds", 300));
    }

    private void start(long seed) {
        random = new Random(new Random(seed).nextLong());
        rig = new JoinRig(RandomSizes.of(seed), 64 << 20);
        keyCount = 1 << random.nextInt(7);
        keyType = random.nextInt(5);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void aJoinEqualsNestedLoops(long seed) {
        start(seed);
        int keyWidth = random.nextInt(3);
        Contents left = storeKeyedBy(keyWidth);
        Contents right = oneIn(6) ? left : storeKeyedBy(keyWidth);
        var join = new Source.Joined(
                JoinKind.values()[random.nextInt(JoinKind.values().length)],
                keyWidth,
                sideOf(left),
                sideOf(right),
                oneIn(2) ? Expression.TRUE : less(column(2), column(WIDTH + 2)));

        check(join, () -> Stream.of(left, right).forEach(store -> write(store, false)), () -> joined(join));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void lookupsEqualNestedLoops(long seed) {
        start(seed);
        Contents facts = storeKeyedBy(1);
        var lookups = new ArrayList<Source.Lookup>();
        for (int count = 1 + random.nextInt(4); lookups.size() < count; ) {
            lookups.add(oneIn(3) ? lookupBeside(lookups.size()) : lookupInCopy(lookups));
        }
        List<Expression> conjuncts = IntStream.range(0, random.nextInt(3))
                .mapToObj(_ -> less(constant(0), column(WIDTH * random.nextInt(lookups.size() + 1) + 2)))
                .toList();
        int required = random.nextInt(lookups.size());
        Expression last = lookups.get(required).side().columns().getLast();
        Expression found = last.type().equals(Type.BOOLEAN) && oneIn(2)
                ? new Expression.Column(WIDTH * (required + 2) - 1, Type.BOOLEAN)
                : Expression.TRUE;
        var source = new Source.LookedUp(
                sideOf(facts), lookups, Expressions.and(List.of(Expressions.and(conjuncts), found)));
        Runnable writes = () -> {
            write(facts, false);
            lookups.forEach(each ->
                    write(rig.contentsOf(each.side().store()), each.referrers().isPresent()));
            IntStream.range(0, lookups.size()).forEach(number -> listReferrers(source, number));
        };

        check(
                source,
                writes,
                () -> lookedUp(source, lookups.size()).stream()
                        .filter(each -> holds(source.filter(), each.row()))
                        .toList());
    }

    private void check(Source source, Runnable writes, Supplier<List<Weighted>> definition) {
        BitSet wanted = BitSet.valueOf(new long[] {oneIn(3) ? -1 : random.nextLong() & ~random.nextLong(1L << 32)});
        SourceOperator operator = rig.compile(source).narrowedTo(wanted);
        var changes = new ArrayList<Weighted>();
        for (int epoch = 0; epoch < EPOCHS; epoch++) {
            Map<List<Object>, Long> old = Batches.sum(changes);
            writes.run();
            Map<List<Object>, Long> expected = Batches.sum(only(wanted, definition.get()));

            List<Weighted> latest = Batches.rows(rig.changes(operator));
            changes.addAll(latest);
            StoreRows rows = rig.rows(operator);
            List<Weighted> inRanges = rows.split(PositionRange.ALL, Integer.MAX_VALUE, 5, rig.work).stream()
                    .flatMap(range -> Batches.rows(rig.scan(rows, range)).stream())
                    .toList();

            assertThat(Batches.sum(changes)).as("the changes of %s", source).isEqualTo(expected);
            assertThat(latest)
                    .as("rows that never existed")
                    .allMatch(each -> (each.weight() < 0 ? old : expected).containsKey(each.row()));
            assertThat(JoinRig.sum(rig.scan(rows, PositionRange.ALL)))
                    .as("%s", source)
                    .isEqualTo(expected);
            assertThat(Batches.sum(inRanges)).as("the ranges of %s", source).isEqualTo(expected);
            try (WorkContext shared = rig.work.child("a backfill's scan", Long.MAX_VALUE)) {
                StoreRows scanned = operator.rows(rig::current, shared);
                List<Weighted> inPieces = rows.split(PositionRange.ALL, Integer.MAX_VALUE, 3, rig.work).stream()
                        .flatMap(range -> Batches.rows(rig.scan(scanned, range)).stream())
                        .toList();
                assertThat(Batches.sum(inPieces)).as("the pieces of %s", source).isEqualTo(expected);
            }
            if (operator instanceof LookupOperator lookups && lookups.canCutChanges()) {
                assertThat(Batches.sum(changesInPieces(lookups, rows)))
                        .as("the changes of %s, in pieces", source)
                        .isEqualTo(Batches.sum(latest));
            }
            assertThat(rig.work.bytes()).as("memory that finished cursors hold").isZero();
        }
    }

    private List<Weighted> changesInPieces(LookupOperator lookups, StoreRows rows) {
        try (WorkContext shared = rig.work.child("a backfill's scan", Long.MAX_VALUE)) {
            var changes = new SharedChanges(lookups, rig::transition, shared);
            assertThat(JoinRig.count(changes.prepare())).isZero();
            return rows.split(PositionRange.ALL, lookups.plan.facts.keyWidth, 3, rig.work).reversed().stream()
                    .flatMap(range -> Batches.rows(changes.read(range, rig.work)).stream())
                    .toList();
        }
    }

    private boolean oneIn(int times) {
        return random.nextInt(times) == 0;
    }

    private Contents storeKeyedBy(int leastWidth) {
        int keyWidth = random.nextInt(leastWidth, 3);
        return oneIn(2) ? rig.index(keyWidth, WIDTH) : rig.groups(keyWidth, Math.min(1, keyWidth), WIDTH);
    }

    private Source.Side sideOf(Contents store) {
        var shown = new ArrayList<>(columns(0, 1, 2));
        shown.add(
                List.of(column(3), Expression.TRUE, less(column(2), column(3))).get(random.nextInt(3)));
        return new Source.Side(store.store.id(), oneIn(3) ? less(constant(0), column(3)) : Expression.TRUE, shown);
    }

    /** The second key column of the facts, or of an earlier lookup. */
    private Expression foreignKey(int number) {
        return column(WIDTH * random.nextInt(number + 1) + 1);
    }

    private Source.Lookup lookupBeside(int number) {
        Contents store = storeKeyedBy(1);
        List<Expression> key = List.of(column(0), foreignKey(number));
        return new Source.Lookup(
                sideOf(store), key.subList(0, store.store.keyColumns().size()), Optional.empty());
    }

    private Source.Lookup lookupInCopy(List<Source.Lookup> earlier) {
        boolean shares = !earlier.isEmpty() && earlier.getLast().referrers().isPresent() && oneIn(3);
        List<Expression> key =
                shares ? earlier.getLast().key() : oneIn(6) ? List.of() : List.of(foreignKey(earlier.size()));
        Optional<StoreId> referrers = shares
                ? earlier.getLast().referrers()
                : Optional.of(rig.index(1 + key.size(), 3 + key.size(), OptionalInt.of(256))
                        .store
                        .id());
        return new Source.Lookup(sideOf(rig.index(1 + key.size(), WIDTH)), key, referrers);
    }

    private Object key() {
        long number = random.nextInt(keyCount);
        return oneIn(12)
                ? null
                : switch (keyType) {
                    case 0 -> "key " + number;
                    case 1 -> BigDecimal.valueOf(number).setScale(random.nextInt(3));
                    case 2 -> number * 0x9E3779B97F4A7C15L;
                    default -> number;
                };
    }

    private void write(Contents store, boolean isCopy) {
        int keyWidth = store.store.keyColumns().size();
        for (int left = oneIn(3) ? 0 : random.nextInt(store.rows.isEmpty() ? 80 : 10); left > 0; left--) {
            Object[] row = {isCopy ? (Object) HOME : key(), key(), random.nextLong(3), random.nextLong(3)};
            if (!store.rows.isEmpty() && oneIn(3)) {
                List<Object> old = List.copyOf(store.rows.keySet()).get(random.nextInt(store.rows.size()));
                store.add(-1, old.toArray());
                System.arraycopy(old.toArray(), 0, row, 0, random.nextInt(WIDTH));
            }
            boolean taken = !(store.store instanceof Store.Index)
                    && store.rows.keySet().stream().anyMatch(other -> sameKey(other, Arrays.asList(row), keyWidth));
            if (!taken && !oneIn(5) && !(isCopy && row[1] == null)) {
                store.add(store.store instanceof Store.Index && oneIn(5) ? 2 : 1, row);
            }
        }
    }

    private void listReferrers(Source.LookedUp source, int number) {
        Source.Lookup lookup = source.lookups().get(number);
        if (lookup.referrers().isEmpty()) {
            return;
        }
        Contents referrers = rig.contentsOf(lookup.referrers().get());
        Map.copyOf(referrers.rows).forEach((row, weight) -> referrers.add(-weight, row.toArray()));
        int salt = random.nextInt();
        for (Weighted fact : lookedUp(source, number)) {
            var row = new ArrayList<>(keyOf(lookup, fact.row()));
            if (!row.contains(null)) {
                boolean marked = (Arrays.hashCode(KeyCodec.encode(row)) ^ salt) % 4 == 0;
                row.add(marked ? null : fact.row().getFirst());
                row.add(marked);
                referrers.add(1, row.toArray());
            }
        }
    }

    private List<Weighted> joined(Source.Joined join) {
        var result = new ArrayList<Weighted>();
        List<Object> nulls = Collections.nCopies(WIDTH, null);
        List<Weighted> rights = shown(join.right());
        var unmatched = new ArrayList<>(rights);
        for (Weighted left : shown(join.left())) {
            List<Weighted> matches = rights.stream()
                    .filter(right -> sameKey(left.row(), right.row(), join.keyWidth())
                            && holds(join.condition(), concatenate(left.row(), right.row())))
                    .toList();
            unmatched.removeAll(matches);
            for (Weighted right : join.kind().keepsRightColumns() ? matches : List.<Weighted>of()) {
                result.add(new Weighted(concatenate(left.row(), right.row()), left.weight() * right.weight()));
            }
            if (join.kind() != JoinKind.INNER && matches.isEmpty() != (join.kind() == JoinKind.SEMI)) {
                result.add(
                        join.kind().keepsRightColumns()
                                ? new Weighted(concatenate(left.row(), nulls), left.weight())
                                : left);
            }
        }
        if (join.kind() == JoinKind.FULL) {
            unmatched.forEach(right -> result.add(new Weighted(concatenate(nulls, right.row()), right.weight())));
        }
        return result;
    }

    /** The facts with the first so many lookups. */
    private List<Weighted> lookedUp(Source.LookedUp source, int count) {
        List<Weighted> facts = shown(source.rows());
        for (Source.Lookup lookup : source.lookups().subList(0, count)) {
            List<Weighted> candidates = shown(lookup.side());
            facts = facts.stream()
                    .map(fact -> {
                        List<Object> key = keyOf(lookup, fact.row());
                        List<Object> found = candidates.stream()
                                .map(Weighted::row)
                                .filter(row -> !key.contains(null) && sameKey(row, key, key.size()))
                                .findFirst()
                                .orElse(Collections.nCopies(WIDTH, null));
                        return new Weighted(concatenate(fact.row(), found), fact.weight());
                    })
                    .toList();
        }
        return facts;
    }

    private static List<Object> keyOf(Source.Lookup lookup, List<Object> fact) {
        return concatenate(lookup.referrers().isPresent() ? List.of(HOME) : List.of(), evaluate(lookup.key(), fact));
    }

    /** In the order of the store. */
    private List<Weighted> shown(Source.Side side) {
        Map<List<Object>, Long> rows = rig.contentsOf(side.store()).rows;
        return rows.keySet().stream()
                .sorted(Comparator.comparing(row -> RowCodec.encode(row.toArray()), Arrays::compareUnsigned))
                .filter(row -> holds(side.filter(), row))
                .map(row -> new Weighted(evaluate(side.columns(), row), rows.get(row)))
                .toList();
    }

    private static List<Weighted> only(BitSet wanted, List<Weighted> rows) {
        return rows.stream()
                .map(each -> new Weighted(
                        IntStream.range(0, each.row().size())
                                .mapToObj(
                                        index -> wanted.get(index) ? each.row().get(index) : null)
                                .toList(),
                        each.weight()))
                .toList();
    }

    private static boolean sameKey(List<Object> row, List<Object> other, int width) {
        return Arrays.equals(KeyCodec.encode(row.subList(0, width)), KeyCodec.encode(other.subList(0, width)));
    }

    private static List<Object> evaluate(List<Expression> expressions, List<Object> row) {
        return expressions.stream()
                .map(each -> Evaluator.lenient(each).evaluate(row.toArray()))
                .toList();
    }

    private static boolean holds(Expression condition, List<Object> row) {
        return Evaluator.lenient(condition).test(row.toArray());
    }

    private static List<Object> concatenate(List<Object> first, List<Object> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
