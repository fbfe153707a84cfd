package dev.shunt.engine;

import dev.shunt.algebra.Frame;
import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Percentile;
import dev.shunt.algebra.RankKind;
import dev.shunt.algebra.SortKey;
import dev.shunt.algebra.WindowCall;
import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.dataflow.WindowCalls;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.value.Type;
import dev.shunt.value.Zone;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A dataflow that grows by random edits. Every edit brings the fills that make it right, as a planner's would. */
final class RandomDataflow {
    private final RandomExpressions draw;
    private final Map<StoreId, List<Type>> types = new HashMap<>();
    private final Map<Integer, Type> inputTypes = new HashMap<>();
    private List<Store> stores = new ArrayList<>();
    private List<Store> settled = List.of();
    private int nextNumber;

    RandomDataflow(RandomExpressions draw) {
        this.draw = draw;
        addTable(List.of(0));
        addTable(List.of(0));
        addTable(List.of(1, 0));
    }

    Dataflow dataflow() {
        return new Dataflow(List.copyOf(stores));
    }

    /** The types of a store's columns. Groups may gain more, at the end. */
    List<Type> types(Store store) {
        if (store instanceof Store.Groups groups) {
            Stream<Type> accumulators = groups.accumulators().stream()
                    .map(each ->
                            each.kind() == Accumulator.Kind.NUMERIC_TOTAL ? Type.NUMERIC : inputTypes.get(each.id()));
            return Stream.concat(types.get(store.id()).stream(), accumulators).toList();
        }
        return store instanceof Store.Table table
                ? table.missingValues().stream().map(Expression::type).toList()
                : types.get(store.id());
    }

    void returnTo(Dataflow earlier) {
        stores = new ArrayList<>(earlier.stores());
    }

    private void addTable(List<Integer> key) {
        List<Expression.Constant> slots = Stream.of(Type.BIGINT, Type.BIGINT, Type.BIGINT, Type.NUMERIC, Type.TEXT)
                .map(type -> new Expression.Constant(null, type))
                .toList();
        stores.add(new Store.Table(new StoreId(nextNumber++), key, slots));
    }

    void addSlot() {
        int position = draw.random().nextInt(3);
        Store.Table table = (Store.Table) stores.get(position);
        Type type = draw.type();
        var missing = new Expression.Constant(draw.valueOrNull(type), type);
        stores.set(position, new Store.Table(table.id(), table.keyColumns(), with(table.missingValues(), missing)));
    }

    void addStore() {
        StoreId id = new StoreId(nextNumber++);
        List<Type> columns = Stream.generate(draw::type).limit(3).toList();
        int keyWidth = draw.oneIn(4) ? 0 : 1 + draw.random().nextInt(2);
        int partitionWidth = keyWidth == 0 || draw.oneIn(2) ? keyWidth : 1;
        types.put(id, columns);
        stores.add(
                switch (draw.random().nextInt(10)) {
                    case 0, 1, 2, 3 -> groups(id, columns.subList(0, keyWidth), partitionWidth);
                    case 4, 5, 6, 7 ->
                        new Store.Index(id, keyWidth, partitionWidth, rowInputs(columns), Optional.empty());
                    case 8 -> ranking(id, keyWidth, columns);
                    default -> check(id);
                });
    }

    private Store groups(StoreId id, List<Type> key, int partitionWidth) {
        types.put(id, key);
        Accumulator count = new Accumulator(nextNumber++, Accumulator.Kind.BIGINT_TOTAL);
        inputTypes.put(count.id(), Type.BIGINT);
        List<Accumulator> accumulators = List.of(count, accumulator(), accumulator());
        List<StoreInput> inputs = new ArrayList<>();
        do {
            Source source = inputSource(stores);
            List<Expression> columns = new ArrayList<>(draw.scalars(key, types(source)));
            columns.add(Expression.ONE);
            accumulators.stream().skip(1).forEach(each -> columns.add(input(each, source)));
            inputs.add(input(
                    flow(source, columns),
                    accumulators.stream().map(Accumulator::id).toList()));
        } while (draw.oneIn(4));
        return new Store.Groups(id, key.size(), partitionWidth, accumulators, inputs, Optional.empty());
    }

    private Accumulator accumulator() {
        Accumulator.Kind kind = draw.pick(List.of(Accumulator.Kind.values()));
        Accumulator accumulator = new Accumulator(
                nextNumber++,
                kind,
                kind == Accumulator.Kind.PERCENTILE
                        ? Optional.of(new Percentile(draw.random().nextInt(5) / 4.0, false, draw.oneIn(2)))
                        : Optional.empty());
        inputTypes.put(
                accumulator.id(),
                switch (accumulator.kind()) {
                    case BIGINT_TOTAL -> Type.BIGINT;
                    case NUMERIC_TOTAL -> draw.pick(List.of(Type.BIGINT, Type.NUMERIC));
                    case MINIMUM, MAXIMUM, PERCENTILE -> draw.type();
                });
        return accumulator;
    }

    private Expression input(Accumulator accumulator, Source source) {
        return draw.scalar(inputTypes.get(accumulator.id()), types(source));
    }

    private Store ranking(StoreId id, int keyWidth, List<Type> columns) {
        types.put(id, with(columns, Type.BIGINT));
        List<SortKey> order = Stream.generate(
                        () -> new SortKey(draw.scalar(draw.pick(columns), columns), draw.oneIn(2), draw.oneIn(2)))
                .limit(draw.random().nextInt(3))
                .toList();
        if (draw.oneIn(3)) {
            types.put(id, with(columns, Type.RECORD));
            var calls = new WindowCalls(order.size(), List.of(call(columns), call(columns)));
            return new Store.Ranking(
                    id,
                    keyWidth,
                    RankKind.ROW_NUMBER,
                    Optional.of(calls),
                    order,
                    OptionalLong.empty(),
                    rowInputs(columns),
                    Optional.empty());
        }
        OptionalLong limit = draw.oneIn(3)
                ? OptionalLong.empty()
                : OptionalLong.of(draw.random().nextInt(4));
        return new Store.Ranking(
                id,
                keyWidth,
                draw.pick(List.of(RankKind.values())),
                order,
                limit,
                rowInputs(columns),
                Optional.empty());
    }

    private WindowCall call(List<Type> columns) {
        int column = draw.random().nextInt(columns.size());
        List<Frame.Bound> bounds =
                List.of(Frame.Bound.UNBOUNDED, Frame.Bound.at(-2), Frame.Bound.CURRENT, Frame.Bound.at(1));
        var frame = new Frame(
                draw.oneIn(2) ? Frame.Unit.ROWS : Frame.Unit.GROUPS,
                draw.pick(bounds),
                draw.pick(bounds),
                Zone.UTC.name());
        WindowCall.Kind kind = draw.pick(List.of(WindowCall.Kind.MAX, WindowCall.Kind.FIRST, WindowCall.Kind.LAST));
        return new WindowCall(kind, new Expression.Column(column, columns.get(column)), frame, 2L, Type.RECORD);
    }

    private Store check(StoreId id) {
        Source source = inputSource(stores);
        Expression divisor = draw.scalar(Type.BIGINT, types(source));
        Expression failure = new Expression.Call(
                Function.FAILURE_OF, List.of(Calls.of(Function.DIVIDE, Expression.ONE, divisor)), Type.TEXT);
        Expression failed = Expressions.not(Calls.of(Function.IS_NULL, failure));
        types.put(id, List.of(Type.TEXT, Type.BIGINT));
        Flow flow = new Flow(source, failed, List.of(failure, divisor), Expression.ONE);
        return new Store.Check(id, List.of(input(flow, List.of())), Optional.empty());
    }

    private List<StoreInput> rowInputs(List<Type> columns) {
        List<StoreInput> inputs = new ArrayList<>();
        do {
            Source source = inputSource(stores);
            inputs.add(input(flow(source, draw.scalars(columns, types(source))), List.of()));
        } while (draw.oneIn(4));
        // Its own fill lets the input that retracts run ahead of the one that gives.
        if (draw.oneIn(6)) {
            inputs.addFirst(takeBack(inputs.getFirst()));
        }
        return inputs;
    }

    private StoreInput takeBack(StoreInput given) {
        Flow flow = given.flow();
        Expression filter = Expressions.and(List.of(flow.filter(), draw.comparison(types(flow.source()))));
        Expression copies = Calls.of(Function.NEGATE, flow.copies());
        return input(new Flow(flow.source(), filter, flow.columns(), copies), given.accumulators());
    }

    /** Gives some groups one more accumulator, in place. */
    void addAccumulator() {
        int position = draw.random().nextInt(stores.size());
        if (stores.get(position) instanceof Store.Groups groups) {
            Accumulator added = accumulator();
            Source source = inputSource(stores.subList(0, position));
            Flow flow = flow(source, with(draw.scalars(types.get(groups.id()), types(source)), input(added, source)));
            stores.set(
                    position,
                    new Store.Groups(
                            groups.id(),
                            groups.keyWidth(),
                            groups.partitionWidth(),
                            with(groups.accumulators(), added),
                            with(groups.inputs(), input(flow, List.of(added.id()))),
                            groups.forkOf()));
        }
    }

    /** Forks a store, and takes some of its rows out of the fork. The fork shares the origin's fills. */
    void addFork() {
        if (draw.pick(stores) instanceof Store.Derived origin) {
            StoreId id = new StoreId(nextNumber++);
            types.put(id, types.get(origin.id()));
            List<StoreInput> inputs = origin.inputs();
            if (inputs.size() == 1) {
                inputs = with(inputs, takeBack(inputs.getFirst()));
            }
            stores.add(copy(origin, id, inputs, Optional.of(origin.id())));
        }
    }

    /** As after a swap: the fills are finished and forgotten, forks stand alone, and a store that nothing reads may go. */
    void settle() {
        stores.replaceAll(store -> store instanceof Store.Derived derived
                ? copy(derived, derived.id(), withoutFills(derived.inputs()), Optional.empty())
                : store);
        if (draw.pick(stores) instanceof Store.Derived dropped && !isRead(dropped.id())) {
            stores.remove(dropped);
        }
        settled = List.copyOf(stores);
    }

    private static List<StoreInput> withoutFills(List<StoreInput> inputs) {
        return inputs.stream()
                .map(input -> new StoreInput(input.flow(), input.accumulators(), OptionalInt.empty()))
                .toList();
    }

    private boolean isRead(StoreId id) {
        return stores.stream()
                .flatMap(store -> store instanceof Store.Derived derived ? derived.inputs().stream() : Stream.empty())
                .anyMatch(input -> switch (input.flow().source()) {
                    case Source.Unit _ -> false;
                    case Source.FedValues values -> values.store().equals(id);
                    case Source.Stored(StoreId read) -> read.equals(id);
                    case Source.LookedUp _ -> throw new UnsupportedOperationException("lookups");
                    case Source.Joined joined ->
                        joined.left().store().equals(id)
                                || joined.right().store().equals(id);
                });
    }

    private static Store copy(Store.Derived store, StoreId id, List<StoreInput> inputs, Optional<StoreId> forkOf) {
        return switch (store) {
            case Store.Output _ -> throw new IllegalArgumentException("No output is drawn");
            case Store.Groups old ->
                new Store.Groups(id, old.keyWidth(), old.partitionWidth(), old.accumulators(), inputs, forkOf);
            case Store.Index old -> new Store.Index(id, old.keyWidth(), old.partitionWidth(), inputs, forkOf);
            case Store.Ranking old ->
                new Store.Ranking(
                        id, old.keyWidth(), old.kind(), old.window(), old.order(), old.limit(), inputs, forkOf);
            case Store.Check _ -> new Store.Check(id, inputs, forkOf);
        };
    }

    private StoreInput input(Flow flow, List<Integer> accumulators) {
        return new StoreInput(flow, accumulators, OptionalInt.of(nextNumber++));
    }

    private Flow flow(Source source, List<Expression> columns) {
        return new Flow(source, draw.filter(types(source)), columns, draw.copies(types(source)));
    }

    private Source inputSource(List<Store> available) {
        List<Source> values = new ArrayList<>();
        for (Store store : available) {
            if (store instanceof Store.Groups groups && settled.contains(store)) {
                groups.accumulators().stream()
                        .filter(each -> each.kind().keepsValues())
                        .forEach(each -> values.add(new Source.FedValues(groups.id(), each.id())));
            }
        }
        return !values.isEmpty() && draw.oneIn(6) ? draw.pick(values) : source(available);
    }

    /** Any source over these stores that can be read. */
    Source source(List<Store> available) {
        List<Store> readable = available.stream()
                .filter(store -> !(store instanceof Store.Check))
                .toList();
        if (draw.oneIn(20)) {
            return new Source.Unit();
        }
        Store left = draw.pick(readable);
        if (draw.oneIn(3) || left instanceof Store.Ranking) {
            return new Source.Stored(left.id());
        }
        int keyWidth = left.keyColumns().size()
                - draw.random().nextInt(left.keyColumns().size() - left.partitionWidth() + 1);
        Store right = draw.pick(readable.stream()
                .filter(store -> !(store instanceof Store.Ranking) && store.partitionWidth() == left.partitionWidth())
                .filter(store -> keyTypes(store, keyWidth).equals(keyTypes(left, keyWidth)))
                .toList());
        Source.Side leftSide = side(left);
        Source.Side rightSide = side(right);
        Expression condition = draw.filter(types(leftSide, rightSide));
        return new Source.Joined(draw.pick(List.of(JoinKind.values())), keyWidth, leftSide, rightSide, condition);
    }

    private List<Type> keyTypes(Store store, int keyWidth) {
        return store.keyColumns().stream()
                .limit(keyWidth)
                .map(types(store)::get)
                .toList();
    }

    private Source.Side side(Store store) {
        List<Type> columns = IntStream.range(0, draw.random().nextInt(4))
                .mapToObj(_ -> draw.pick(types(store)))
                .toList();
        return new Source.Side(store.id(), draw.filter(types(store)), draw.scalars(columns, types(store)));
    }

    List<Type> types(Source source) {
        return switch (source) {
            case Source.Unit _ -> List.of();
            case Source.FedValues values -> with(types.get(values.store()), inputTypes.get(values.accumulator()));
            case Source.Stored(StoreId id) ->
                types(stores.stream()
                        .filter(store -> store.id().equals(id))
                        .findAny()
                        .orElseThrow());
            case Source.LookedUp _ -> throw new UnsupportedOperationException("lookups");
            case Source.Joined joined ->
                joined.kind().keepsRightColumns() ? types(joined.left(), joined.right()) : types(joined.left());
        };
    }

    private static List<Type> types(Source.Side... sides) {
        return Stream.of(sides)
                .flatMap(side -> side.columns().stream().map(Expression::type))
                .toList();
    }

    private static <T> List<T> with(List<T> list, T last) {
        return Stream.concat(list.stream(), Stream.of(last)).toList();
    }
}
