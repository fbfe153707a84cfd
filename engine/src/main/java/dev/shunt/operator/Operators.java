package dev.shunt.operator;

import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import java.util.function.Function;

/** The operator of each kind of store and source. None holds state, so all of a node's shards can share one. */
public final class Operators {
    private Operators() {}

    public static StoreOperator of(Store store) {
        switch (store) {
            case Store.Table _, Store.Index _, Store.Check _, Store.Groups _ ->
                throw new UnsupportedOperationException();

            case Store.Ranking _ -> throw new UnsupportedOperationException();
        }
    }

    /** @param stores the shapes of the stores that it reads */
    public static SourceOperator of(Source source, Function<StoreId, Store> stores) {
        switch (source) {
            case Source.Unit _, Source.Stored _, Source.FedValues _ -> throw new UnsupportedOperationException();

            case Source.LookedUp _ -> throw new UnsupportedOperationException("lookups");
            case Source.Joined _ -> throw new UnsupportedOperationException();
        }
    }
}
