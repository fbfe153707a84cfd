package dev.shunt.operator;

import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.operator.group.GroupOperator;
import dev.shunt.operator.index.IndexOperator;
import dev.shunt.operator.join.JoinOperator;
import dev.shunt.operator.join.LookupOperator;
import dev.shunt.operator.join.ReferrersOperator;
import dev.shunt.operator.output.OutputOperator;
import dev.shunt.operator.ranking.RankingOperator;
import dev.shunt.operator.table.FilledTableOperator;
import dev.shunt.operator.table.TableOperator;
import java.util.function.Function;

/** The operator of each kind of store and source. None holds state, so all of a node's shards can share one. */
public final class Operators {
    private Operators() {}

    public static StoreOperator of(Store store) {
        return switch (store) {
            case Store.Table table -> new TableOperator(table);
            case Store.Index index when index.becomes().isPresent() -> new FilledTableOperator(index);
            case Store.Index index ->
                index.mostListed().isPresent() ? new ReferrersOperator(index) : new IndexOperator(index);
            case Store.Check check -> new IndexOperator(check);
            case Store.Output output -> new OutputOperator(output);
            case Store.Groups groups -> new GroupOperator(groups);
            case Store.Ranking ranking -> new RankingOperator(ranking);
        };
    }

    /** @param stores the shapes of the stores that it reads */
    public static SourceOperator of(Source source, Function<StoreId, Store> stores) {
        return switch (source) {
            case Source.Unit _ -> new UnitSource();
            case Source.Stored(StoreId store) -> new StoredSource(store);
            case Source.FedValues _ -> throw new IllegalArgumentException("Fed values are read from traces: " + source);

            case Source.LookedUp lookups -> new LookupOperator(lookups, stores);
            case Source.Joined join -> new JoinOperator(join, stores);
        };
    }
}
