package dev.shunt.engine.program;

import dev.shunt.dataflow.Store;
import dev.shunt.engine.store.Operator;
import dev.shunt.engine.store.TableOperator;
import java.util.BitSet;

/** A store's place in a program. */
public sealed interface StoreNode {
    Store store();

    /** The same on every node, so messages use it. */
    int index();

    int level();

    /** The levels of the sources that read it. */
    BitSet readerLevels();

    record Table(Store.Table store, int index, BitSet readerLevels, TableOperator operator) implements StoreNode {
        @Override
        public int level() {
            return 0;
        }
    }

    record Derived(Store.Derived store, int index, int level, BitSet readerLevels, Operator operator)
            implements StoreNode {}
}
