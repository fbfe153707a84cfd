package dev.shunt.engine.build;

import dev.shunt.batch.ValueBounds;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.program.Program;
import dev.shunt.engine.program.StoreNode;
import dev.shunt.operator.Operators;
import dev.shunt.operator.SourceOperator;
import dev.shunt.operator.StoreRows;
import dev.shunt.operator.group.FedValues;
import dev.shunt.trace.Run;
import dev.shunt.trace.Trace;
import dev.shunt.work.WorkContext;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** Some columns of a source, compiled for reading them from any snapshot of its stores. */
final class ScannedSource {
    private static final long BYTES_OF_A_LOADED_KEY = 7;

    final Source source;
    final BitSet columns;
    final Map<StoreId, StoreNode> stores = new LinkedHashMap<>();

    /** Null for fed values, which are read from a part and not from a store's rows. */
    final SourceOperator operator;

    /** No reader wants a row outside them. */
    private final ValueBounds bounds;

    ScannedSource(Source source, BitSet columns, ValueBounds bounds, Program program) {
        this.bounds = bounds;
        this.source = source;
        this.columns = columns;
        source.stores().forEach(id -> stores.put(id, program.node(id)));
        operator = source instanceof Source.FedValues
                ? null
                : Operators.of(source, id -> stores.get(id).store()).narrowedTo(columns);
    }

    boolean isReferrers(StoreId store) {
        return stores.get(store).store() instanceof Store.Index index
                && index.mostListed().isPresent();
    }

    boolean isJoin() {
        return source instanceof Source.Joined || source instanceof Source.LookedUp;
    }

    /** Those that it reads of a store, besides the key. */
    BitSet columnsOf(StoreId store) {
        return isJoin() ? operator.columnsOf(store) : columns;
    }

    /** About what its copies take once they are loaded. */
    long bytesOfCopies(Map<StoreId, Map<String, Trace>> states) {
        if (!(source instanceof Source.LookedUp lookedUp)) {
            return 0;
        }
        long bytes = 0;
        for (Source.Lookup lookup : lookedUp.lookups()) {
            if (lookup.referrers().isPresent()) {
                StoreId copy = lookup.side().store();
                for (Trace part : states.get(copy).values()) {
                    long stored = part.runs().stream().mapToLong(Run::bytes).sum();
                    bytes += BYTES_OF_A_LOADED_KEY * part.storedRows()
                            + 2
                                    * stored
                                    * columnsOf(copy).cardinality()
                                    / part.shape().width();
                }
            }
        }
        return bytes;
    }

    StoreRows rows(Map<StoreId, Map<String, Trace>> states, WorkContext shared) {
        if (source instanceof Source.FedValues(StoreId store, int accumulator)) {
            return new FedValues((Store.Groups) stores.get(store).store(), accumulator).rows(states.get(store));
        }
        var rows = new HashMap<StoreId, StoreRows>();
        stores.forEach((id, node) -> rows.put(id, node.operator().rows(states.get(id))));
        return operator.rows(rows::get, shared).within(bounds);
    }
}
