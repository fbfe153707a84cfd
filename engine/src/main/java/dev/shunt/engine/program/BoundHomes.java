package dev.shunt.engine.program;

import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Home;
import java.util.List;

/** Plans do not know the number of shards, which {@link Home} needs. */
final class BoundHomes {
    private BoundHomes() {}

    static Store of(Store store, int shardCount) {
        if (!(store instanceof Store.Derived derived)) {
            return store;
        }
        List<StoreInput> inputs = derived.inputs().stream()
                .map(input -> input.with(bind(input.flow(), shardCount)))
                .toList();
        return switch (derived) {
            case Store.Groups old ->
                new Store.Groups(
                        old.id(), old.keyWidth(), old.partitionWidth(), old.accumulators(), inputs, old.forkOf());
            case Store.Index old -> old.with(old.id(), inputs, old.forkOf());
            // Only demand and referrers begin with a home.
            case Store.Ranking _, Store.Check _, Store.Output _ -> store;
        };
    }

    private static Flow bind(Flow flow, int shardCount) {
        List<Expression> columns = flow.columns().stream()
                .map(column -> Home.bind(column, shardCount))
                .toList();
        return new Flow(flow.source(), flow.filter(), columns, flow.copies());
    }
}
