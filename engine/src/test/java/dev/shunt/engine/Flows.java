package dev.shunt.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.JoinKind;
import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.expression.Expression;
import dev.shunt.testing.EngineRig;
import dev.shunt.value.Type;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Shorthand for small dataflows in which every column is a BIGINT. */
final class Flows {
    /** Both have the columns id, group and value. */
    static final Store.Table FACTS = table(1);

    static final Store.Table OTHERS = table(2);

    private Flows() {}

    private static Store.Table table(int number) {
        return new Store.Table(
                new StoreId(number), List.of(0), Collections.nCopies(3, new Expression.Constant(null, Type.BIGINT)));
    }

    static Dataflow dataflow(Store... stores) {
        return new Dataflow(List.of(stores));
    }

    static Expression column(int index) {
        return new Expression.Column(index, Type.BIGINT);
    }

    static Expression constant(long value) {
        return new Expression.Constant(value, Type.BIGINT);
    }

    static List<Expression> columns(int... indexes) {
        return IntStream.of(indexes).mapToObj(Flows::column).toList();
    }

    static Source stored(Store store) {
        return new Source.Stored(store.id());
    }

    /** On the first key column, with the first two columns of each side. */
    static Source joined(JoinKind kind, Store left, Store right) {
        return new Source.Joined(
                kind,
                1,
                new Source.Side(left.id(), Expression.TRUE, columns(0, 1)),
                new Source.Side(right.id(), Expression.TRUE, columns(0, 1)),
                Expression.TRUE);
    }

    static Flow flow(Source source, List<Expression> columns) {
        return new Flow(source, Expression.TRUE, columns, Expression.ONE);
    }

    /** The input's fill has the store's number plus 1000. */
    static Store.Index index(int number, Flow flow) {
        StoreInput input = new StoreInput(flow, List.of(), OptionalInt.of(number + 1000));
        return new Store.Index(new StoreId(number), 1, 1, List.of(input), Optional.empty());
    }

    /** A table's rows as group, id and value. */
    static Store.Index byGroup(int number, Store.Table table) {
        return index(number, flow(stored(table), columns(1, 0, 2)));
    }

    /** Rows of key, count and one more accumulator. The accumulators and the fill take numbers above 1000. */
    static Store.Groups groups(int number, Source source, Expression key, Accumulator.Kind kind, Expression value) {
        List<Accumulator> accumulators = List.of(
                new Accumulator(number + 2000, Accumulator.Kind.BIGINT_TOTAL), new Accumulator(number + 3000, kind));
        StoreInput input = new StoreInput(
                flow(source, List.of(key, Expression.ONE, value)),
                accumulators.stream().map(Accumulator::id).toList(),
                OptionalInt.of(number + 1000));
        return new Store.Groups(new StoreId(number), 1, 1, accumulators, List.of(input), Optional.empty());
    }

    static Store.Groups sums(int number, Source source, Expression key, Expression value) {
        return groups(number, source, key, Accumulator.Kind.BIGINT_TOTAL, value);
    }

    static RowChange row(Store.Table table, long id, long group, long value) {
        return EngineRig.upsert(table, id, group, value);
    }

    static List<RowChange> each(long from, long to, LongFunction<RowChange> change) {
        return LongStream.range(from, to).mapToObj(change).toList();
    }

    /** The first three columns of a store's rows. */
    static List<List<Object>> rows(EngineRig rig, Store store) {
        return rig.read(flow(stored(store), columns(0, 1, 2))).stream()
                .map(Arrays::asList)
                .toList();
    }

    /** Compares every derived store with what the oracle makes of the tables as the rig has them. */
    static void assertMatchesOracle(EngineRig rig, Dataflow dataflow) {
        Oracle oracle = new Oracle(dataflow, table -> rows(rig, table.equals(FACTS.id()) ? FACTS : OTHERS));
        for (Store store : dataflow.stores()) {
            assertThat(Oracle.counted(rows(rig, store)))
                    .as("%s", store.id())
                    .isEqualTo(Oracle.counted(oracle.rows(flow(stored(store), columns(0, 1, 2)))));
        }
    }
}
