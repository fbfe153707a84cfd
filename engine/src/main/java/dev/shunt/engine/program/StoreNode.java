package dev.shunt.engine.program;

import dev.shunt.dataflow.Store;
import dev.shunt.operator.StoreOperator;
import dev.shunt.operator.table.TableOperator;
import dev.shunt.trace.Space;
import java.util.BitSet;

/** A store's place in a program. */
public sealed interface StoreNode {
    Store store();

    /** The same on every node. */
    int index();

    int level();

    StoreOperator operator();

    Readers readers();

    default Space space() {
        return Space.of(store().id());
    }

    /**
     * What is wanted of a store's changes.
     *
     * @param levels those of the sources that read them
     * @param columns those that any of the sources uses
     */
    record Readers(BitSet levels, BitSet columns) {}

    record Table(Store.Table store, int index, Readers readers, TableOperator operator) implements StoreNode {
        @Override
        public int level() {
            return 0;
        }
    }

    record Derived(Store.Derived store, int index, int level, Readers readers, StoreOperator operator)
            implements StoreNode {}
}
