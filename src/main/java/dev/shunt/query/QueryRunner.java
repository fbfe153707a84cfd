package dev.shunt.query;

import dev.shunt.algebra.Relation;
import dev.shunt.algebra.rewrite.BindParameters;
import dev.shunt.algebra.rewrite.PruneColumns;
import dev.shunt.algebra.rewrite.PushDownFilters;
import dev.shunt.database.Snapshot;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.value.RowCursor;
import java.util.List;

/** Runs queries. Safe from any thread. */
public final class QueryRunner {
    /** The heap is the whole process's, so there is one allowance however many runners there are. */
    private static final MemoryAllowance SHARE_OF_HEAP =
            new MemoryAllowance(Runtime.getRuntime().maxMemory() / 5);

    private final MemoryAllowance memory;

    public QueryRunner() {
        this(SHARE_OF_HEAP);
    }

    public QueryRunner(MemoryAllowance memory) {
        this.memory = memory;
    }

    /**
     * Starts a query; rows are computed as they are pulled. Interrupting the thread that pulls cancels it. The caller
     * closes the cursor, also after an error, and then the snapshot.
     */
    public RowCursor run(Relation query, List<Object> parameters, Snapshot snapshot) {
        Relation rewritten = PruneColumns.apply(PushDownFilters.apply(BindParameters.apply(query, parameters)));
        return new OperatorBuilder(snapshot, memory).build(rewritten);
    }
}
