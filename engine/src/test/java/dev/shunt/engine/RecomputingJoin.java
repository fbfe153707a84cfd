package dev.shunt.engine;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.operator.SourceOperator;
import dev.shunt.operator.StoreRows;
import dev.shunt.testing.Batches;
import dev.shunt.testing.Batches.Weighted;
import dev.shunt.value.KeyCodec;
import dev.shunt.work.WorkContext;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Function;

/** A join as a {@link SourceOperator}, by nested loops over each key that has changed. It stands in for one on batches. */
record RecomputingJoin(Source.Joined join, Map<StoreId, Store> stores) implements SourceOperator {
    @Override
    public StoreRows rows(Function<StoreId, StoreRows> sides) {
        return (ranges, _, work) -> cut(
                keysOf(sides, ranges, work).stream()
                        .flatMap(key -> compute(sides, key, work).stream())
                        .toList(),
                work);
    }

    @Override
    public BatchCursor changes(Function<StoreId, Transition> sides, WorkContext work) {
        return cut(
                keysOf(sides.andThen(Transition::changes), List.of(PositionRange.ALL), work).stream()
                        .flatMap(key -> Batches.difference(
                                compute(sides.andThen(Transition::after), key, work),
                                compute(sides.andThen(Transition::before), key, work))
                                .stream())
                        .toList(),
                work);
    }

    private static BatchCursor cut(List<Weighted> rows, WorkContext work) {
        return BatchCursor.of(Batches.of(rows), work.sizes().batchRows());
    }

    private List<PositionRange> keysOf(
            Function<StoreId, StoreRows> sides, List<PositionRange> ranges, WorkContext work) {
        var keys = new TreeSet<byte[]>(Arrays::compareUnsigned);
        join.stores().forEach(id -> {
            for (Weighted each : Batches.rows(sides.apply(id).read(ranges, Batches.allColumns(), work))) {
                keys.add(KeyCodec.encode(stores.get(id).keyColumns().stream()
                        .limit(join.keyWidth())
                        .map(each.row()::get)
                        .toList()));
            }
        });
        return keys.stream().map(PositionRange::within).toList();
    }

    private List<Weighted> compute(Function<StoreId, StoreRows> sides, PositionRange key, WorkContext work) {
        var asTables = new Dataflow(join.stores()
                .<Store>map(id -> new Store.Table(id, stores.get(id).keyColumns(), List.of()))
                .toList());
        var oracle = new Oracle(
                asTables,
                id -> Batches.rows(sides.apply(id).read(List.of(key), Batches.allColumns(), work)).stream()
                        .flatMap(each -> Collections.nCopies(Math.toIntExact(each.weight()), each.row()).stream())
                        .toList());
        return oracle.rows(join).stream().map(row -> new Weighted(row, 1)).toList();
    }
}
