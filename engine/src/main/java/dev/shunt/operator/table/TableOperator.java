package dev.shunt.operator.table;

import dev.shunt.dataflow.RowChange;
import dev.shunt.operator.StoreOperator;
import dev.shunt.trace.Trace;
import dev.shunt.work.WorkContext;
import java.util.List;
import java.util.Map;

/** Keeps a base table. */
public abstract class TableOperator implements StoreOperator {
    public abstract Map<String, Trace> additions(List<RowChange> writes, WorkContext work);
}
