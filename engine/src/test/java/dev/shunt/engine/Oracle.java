package dev.shunt.engine;

import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Percentile;
import dev.shunt.algebra.SortKey;
import dev.shunt.algebra.window.WindowSlice;
import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Partitioner;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Home;
import dev.shunt.operator.ranking.PlainStack;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCodec;
import dev.shunt.value.Values;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Evaluates a dataflow from scratch, in the plainest way that its Javadoc allows. All fills count as finished. */
final class Oracle {
    private final Map<StoreId, Store> stores = new HashMap<>();
    private final Map<StoreId, List<List<Object>>> contents = new HashMap<>();

    private final int shardCount;

    /** For a dataflow without homes, or where those are not compared. */
    Oracle(Dataflow dataflow, Function<StoreId, List<List<Object>>> tables) {
        this(dataflow, tables, 3);
    }

    /** {@code tables} gives each table's rows as they were written. */
    Oracle(Dataflow dataflow, Function<StoreId, List<List<Object>>> tables, int shardCount) {
        this.shardCount = shardCount;
        for (Store store : dataflow.stores()) {
            stores.put(store.id(), store);
            contents.put(
                    store.id(),
                    switch (store) {
                        case Store.Output _ -> throw new IllegalArgumentException("No output is drawn");
                        case Store.Table table ->
                            tables.apply(table.id()).stream()
                                    .map(row -> pad(table, row))
                                    .toList();
                        case Store.Groups groups -> group(groups);
                        case Store.Ranking ranking -> rank(ranking);
                        case Store.Index index -> fed(index);
                        case Store.Check check -> fed(check);
                    });
        }
    }

    List<List<Object>> rows(StoreId store) {
        return contents.get(store);
    }

    List<List<Object>> rows(Flow flow) {
        return expand(weighted(flow));
    }

    static Map<List<Object>, Long> counted(List<List<Object>> rows) {
        return rows.stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
    }

    private static List<Object> pad(Store.Table table, List<Object> row) {
        List<Object> padded = new ArrayList<>(row);
        table.missingValues().stream().skip(row.size()).forEach(missing -> padded.add(missing.value()));
        return padded;
    }

    private Map<List<Object>, Long> weighted(Flow flow) {
        Map<List<Object>, Long> result = new LinkedHashMap<>();
        List<Expression> columns = flow.columns().stream()
                .map(column -> Home.bind(column, shardCount))
                .toList();
        for (List<Object> row : rows(flow.source())) {
            if (holds(flow.filter(), row) && evaluate(flow.copies(), row) instanceof Long copies) {
                result.merge(project(columns, row), copies, Long::sum);
            }
        }
        return result;
    }

    private static List<List<Object>> expand(Map<List<Object>, Long> weighted) {
        List<List<Object>> rows = new ArrayList<>();
        weighted.forEach((row, copies) -> rows.addAll(Collections.nCopies(Math.toIntExact(copies), row)));
        return rows;
    }

    private List<List<Object>> fed(Store.Derived store) {
        Map<List<Object>, Long> sum = new LinkedHashMap<>();
        store.inputs()
                .forEach(input -> weighted(input.flow()).forEach((row, copies) -> sum.merge(row, copies, Long::sum)));
        return expand(sum);
    }

    List<List<Object>> rows(Source source) {
        return switch (source) {
            case Source.Unit _ -> List.of(List.of());
            case Source.FedValues values -> fedValues(values);
            case Source.Stored(StoreId store) -> contents.get(store);
            case Source.Joined joined -> join(joined);
            case Source.LookedUp lookedUp -> lookUp(lookedUp);
        };
    }

    private List<List<Object>> lookUp(Source.LookedUp source) {
        List<Keyed> rows = side(source.rows(), stores.get(source.rows().store()).partitionWidth());
        for (Source.Lookup lookup : source.lookups()) {
            Map<List<Object>, List<Keyed>> found =
                    side(
                                    lookup.side(),
                                    stores.get(lookup.side().store())
                                            .keyColumns()
                                            .size())
                            .stream()
                            .distinct()
                            .collect(Collectors.groupingBy(Keyed::key));
            rows = rows.stream()
                    .map(row -> new Keyed(row.key, concatenate(row.row, find(lookup, row, found))))
                    .toList();
        }
        return rows.stream()
                .map(Keyed::row)
                .filter(row -> holds(source.filter(), row))
                .toList();
    }

    /** Also requires that a change of what is found would lead back to the row, whose key is what it is spread by. */
    private List<Object> find(Source.Lookup lookup, Keyed row, Map<List<Object>, List<Keyed>> candidates) {
        List<Object> nothing = Collections.nCopies(lookup.side().columns().size(), null);
        List<Object> key = canonical(project(lookup.key(), row.row));
        if (key.stream().anyMatch(Objects::isNull)) {
            return nothing;
        }
        if (lookup.referrers().isPresent()) {
            byte[] spreadBy = KeyCodec.encode(row.key);
            key = concatenate(
                    List.of(Home.ofShard(Partitioner.shardOf(spreadBy, spreadBy.length, shardCount), shardCount)), key);
            if (contents.get(lookup.referrers().get()).stream()
                    .map(Oracle::canonical)
                    .noneMatch(concatenate(key, row.key)::equals)) {
                throw new IllegalStateException("No referrer leads from " + key + " to " + row);
            }
        } else if (!key.subList(0, row.key.size()).equals(row.key)) {
            throw new IllegalStateException(key + " does not lie beside " + row);
        }
        List<Keyed> found = candidates.getOrDefault(key, List.of());
        if (found.size() > 1) {
            throw new IllegalStateException(
                    "A lookup has several rows to choose from, though all fills have finished: " + found);
        }
        return found.isEmpty() ? nothing : found.getFirst().row;
    }

    private record Keyed(List<Object> key, List<Object> row) {}

    private List<Keyed> side(Source.Side side, int keyWidth) {
        List<Integer> keyColumns = stores.get(side.store()).keyColumns().subList(0, keyWidth);
        return contents.get(side.store()).stream()
                .filter(row -> holds(side.filter(), row))
                .map(row ->
                        new Keyed(canonical(keyColumns.stream().map(row::get).toList()), project(side.columns(), row)))
                .toList();
    }

    private List<List<Object>> join(Source.Joined joined) {
        List<Keyed> lefts = side(joined.left(), joined.keyWidth());
        List<Keyed> rights = side(joined.right(), joined.keyWidth());
        List<Object> noLeft = Collections.nCopies(joined.left().columns().size(), null);
        List<Object> noRight = Collections.nCopies(joined.right().columns().size(), null);
        List<List<Object>> result = new ArrayList<>();
        for (Keyed left : lefts) {
            List<List<Object>> pairs = rights.stream()
                    .filter(right -> matches(joined, left, right))
                    .map(right -> concatenate(left.row, right.row))
                    .toList();
            result.addAll(
                    switch (joined.kind()) {
                        case INNER -> pairs;
                        case LEFT, FULL -> pairs.isEmpty() ? List.of(concatenate(left.row, noRight)) : pairs;
                        case SEMI -> pairs.isEmpty() ? List.of() : List.of(left.row);
                        case ANTI -> pairs.isEmpty() ? List.of(left.row) : List.of();
                    });
        }
        for (Keyed right : joined.kind() == JoinKind.FULL ? rights : List.<Keyed>of()) {
            if (lefts.stream().noneMatch(left -> matches(joined, left, right))) {
                result.add(concatenate(noLeft, right.row));
            }
        }
        return result;
    }

    private static boolean matches(Source.Joined joined, Keyed left, Keyed right) {
        return left.key.equals(right.key) && holds(joined.condition(), concatenate(left.row, right.row));
    }

    /** For each group and each accumulator's id, how many times each value is fed. */
    private Map<List<Object>, Map<Integer, Map<Object, Long>>> inputs(Store.Groups groups) {
        Map<List<Object>, Map<Integer, Map<Object, Long>>> inputs = new LinkedHashMap<>();
        for (StoreInput input : groups.inputs()) {
            weighted(input.flow()).forEach((row, copies) -> {
                var group = inputs.computeIfAbsent(canonical(row.subList(0, groups.keyWidth())), _ -> new HashMap<>());
                for (int index = 0; index < input.accumulators().size(); index++) {
                    group.computeIfAbsent(input.accumulators().get(index), _ -> new HashMap<>())
                            .merge(row.get(groups.keyWidth() + index), copies, Long::sum);
                }
            });
        }
        return inputs;
    }

    private List<List<Object>> fedValues(Source.FedValues source) {
        Map<List<Object>, Long> rows = new LinkedHashMap<>();
        inputs((Store.Groups) stores.get(source.store()))
                .forEach((key, group) -> group.getOrDefault(source.accumulator(), Map.of())
                        .forEach((value, copies) -> {
                            if (value != null) {
                                rows.put(concatenate(key, List.of(value)), copies);
                            }
                        }));
        return expand(rows);
    }

    private List<List<Object>> group(Store.Groups groups) {
        List<List<Object>> rows = new ArrayList<>();
        inputs(groups).forEach((key, group) -> {
            List<Object> values = groups.accumulators().stream()
                    .map(each -> accumulate(each, group.getOrDefault(each.id(), Map.of())))
                    .toList();
            if (!values.getFirst().equals(0L)) {
                rows.add(concatenate(key, values));
            }
        });
        return rows;
    }

    private static Object accumulate(Accumulator accumulator, Map<Object, Long> values) {
        Stream<Object> present = values.keySet().stream().filter(value -> value != null && values.get(value) != 0);
        Comparator<Object> ascending = Values::compare;
        Comparator<Object> byBytes = Comparator.comparing(value -> bytes(List.of(value)), Arrays::compareUnsigned);
        return switch (accumulator.kind()) {
            case PERCENTILE -> {
                Percentile wanted = accumulator.percentile().orElseThrow();
                List<Object> all = present.sorted(
                                (wanted.descending() ? ascending.reversed() : ascending).thenComparing(byBytes))
                        .flatMap(value -> Stream.generate(() -> value).limit(values.get(value)))
                        .toList();
                yield all.isEmpty() ? null : all.get(Math.max(0, (int) Math.ceil(wanted.fraction() * all.size()) - 1));
            }
            case BIGINT_TOTAL ->
                present.mapToLong(value -> (Long) value * values.get(value)).sum();
            case NUMERIC_TOTAL ->
                KeyCodec.canonical(present.map(value ->
                                new BigDecimal(value.toString()).multiply(BigDecimal.valueOf(values.get(value))))
                        .reduce(BigDecimal.ZERO, BigDecimal::add));
            case MINIMUM -> present.min(ascending.thenComparing(byBytes)).orElse(null);
            case MAXIMUM ->
                present.min(ascending.reversed().thenComparing(byBytes)).orElse(null);
        };
    }

    private List<List<Object>> rank(Store.Ranking ranking) {
        Comparator<List<Object>> order = (_, _) -> 0;
        for (SortKey key : ranking.order()) {
            Comparator<Object> ascending = Values::compare;
            Comparator<Object> values = key.descending() ? ascending.reversed() : ascending;
            order = order.thenComparing(
                    row -> evaluate(key.value(), row),
                    key.nullsFirst() ? Comparator.nullsFirst(values) : Comparator.nullsLast(values));
        }
        List<List<Object>> rows = new ArrayList<>();
        for (List<List<Object>> partition : fed(ranking).stream()
                .sorted(order.thenComparing(Oracle::bytes, Arrays::compareUnsigned))
                .collect(Collectors.groupingBy(row -> canonical(row.subList(0, ranking.keyWidth()))))
                .values()) {
            if (ranking.stack().isPresent()) {
                rows.addAll(PlainStack.evaluate(ranking, partition));
                continue;
            }
            if (ranking.window().isPresent()) {
                rows.addAll(withResults(ranking, partition));
                continue;
            }
            long rank = 0;
            for (int index = 0; index < partition.size(); index++) {
                boolean tied = index > 0 && order.compare(partition.get(index - 1), partition.get(index)) == 0;
                rank = switch (ranking.kind()) {
                    case ROW_NUMBER -> index + 1;
                    case RANK -> tied ? rank : index + 1;
                    case DENSE_RANK -> tied ? rank : rank + 1;
                };
                if (rank <= ranking.limit().orElse(Long.MAX_VALUE)) {
                    rows.add(concatenate(partition.get(index), List.of(rank)));
                }
            }
        }
        return rows;
    }

    private static List<List<Object>> withResults(Store.Ranking window, List<List<Object>> partition) {
        List<SortKey> order =
                window.order().subList(0, window.window().orElseThrow().peerKeys());
        List<Object[]> keys = partition.stream()
                .map(row -> project(SortKey.values(order), row).toArray())
                .toList();
        List<Object[]> byCall = window.window().orElseThrow().calls().stream()
                .map(call -> WindowSlice.compute(
                        call,
                        order,
                        keys,
                        partition.stream()
                                .map(row -> evaluate(call.argument(), row))
                                .toList()))
                .toList();
        return IntStream.range(0, partition.size())
                .mapToObj(row -> concatenate(
                        partition.get(row),
                        List.of(ArrayValue.of(byCall.stream().map(results -> results[row])))))
                .toList();
    }

    private static byte[] bytes(List<Object> row) {
        return RowCodec.encode(row.toArray());
    }

    static List<Object> canonical(List<Object> key) {
        return key.stream().map(KeyCodec::canonical).toList();
    }

    private static List<Object> concatenate(List<Object> first, List<Object> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    private static List<Object> project(List<Expression> columns, List<Object> row) {
        return columns.stream().map(column -> evaluate(column, row)).toList();
    }

    private static boolean holds(Expression condition, List<Object> row) {
        return Boolean.TRUE.equals(evaluate(condition, row));
    }

    private static Object evaluate(Expression expression, List<Object> row) {
        return Evaluator.lenient(expression).evaluate(row.toArray());
    }
}
