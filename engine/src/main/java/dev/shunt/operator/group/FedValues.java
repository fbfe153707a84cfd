package dev.shunt.operator.group;

import dev.shunt.dataflow.Store;
import dev.shunt.operator.StoreRows;
import dev.shunt.trace.Trace;
import java.util.Map;

/** Reads all that a MINIMUM or MAXIMUM has been fed. */
public record FedValues(Store.Groups groups, int accumulator) {
    public StoreRows rows(Map<String, Trace> state) {
        throw new UnsupportedOperationException();
    }
}
